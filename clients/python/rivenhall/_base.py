"""Options and non-blocking methods, which the synchronous and the asyncio classes share."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import TypedDict

from . import _native
from ._native import Cursor, ProducerCounters
from .errors import RivenhallError

DEFAULT_CONSUMER_TIMEOUT = 30.0
DEFAULT_MAX_BATCH_COUNT = 1000


@contextmanager
def prefer_exception(exception: BaseException | None) -> Iterator[None]:
    """Keeps an error in `__exit__` from replacing the failure that ended the `with` block."""
    try:
        yield
    except RivenhallError as error:
        is_successful_exit = isinstance(exception, SystemExit) and exception.code in (None, 0)
        if exception is None or is_successful_exit or isinstance(exception, GeneratorExit):
            raise
        exception.add_note(f"`flush` also failed: {error}")


class ProducerOptions(TypedDict, total=False):
    """The keyword arguments of `create_producer`. Timeouts are in seconds."""

    first_sequence: int
    """The number of the first message: the next free one, or a used one to repeat its content."""
    timeout: float
    """How long to retry without receiving any receipt. `math.inf` never gives up."""
    dependency_timeout: float
    """How long each node waits for `after`, `requires` or the preceding number. At most 600."""
    failover_timeout: float
    """How long a connected node may send no receipt before another one is tried."""
    window_bytes: int
    """`publish` waits while this much has no outcome."""
    attach_observed: bool
    """Whether each message follows everything that the client has read or had certified."""
    request_certificates: bool
    """Whether each receipt carries a verified certificate."""
    preferred_node: int
    """The node to try first."""


class SubscribeOptions(TypedDict, total=False):
    """The keyword arguments of `subscribe`. Timeouts are in seconds."""

    until: Cursor | str
    """Returns only the messages that this cursor covers, and then closes the subscriber."""
    idle_timeout: float
    """Closes the subscriber once no message has arrived for this long, and a current node has no
    further one. If no node is current, a read raises `UnavailableError`."""
    subjects: Sequence[str]
    """Patterns in which `*` matches one token and a final `>` one or more. Default: all."""
    from_earliest: bool
    """Skips what is deleted when the subscription starts, instead of raising `DeletedError`."""
    request_fingerprints: bool
    """Has the node send fingerprints. Otherwise `Message.fingerprint` hashes the payload."""
    timeout: float
    """How long to try while no node accepts the subscription. `math.inf` never gives up."""
    failover_timeout: float
    """How long a node may be not ready, or behind the cursor, before another one is tried."""
    preferred_node: int
    """The node to try first."""


class BaseClient:
    def __init__(self, native: _native.Client) -> None:
        if not isinstance(native, _native.Client):
            raise TypeError(f"use {type(self).__name__}.connect({native!r}) to create a client")
        self._native = native

    @property
    def firm(self) -> str:
        return self._native.firm

    @property
    def firms(self) -> set[str]:
        """All firms of the committee."""
        return self._native.firms

    @property
    def node_ids(self) -> list[int]:
        """The profile's nodes, in failover order."""
        return self._native.node_ids

    @property
    def firm_node_ids(self) -> list[int]:
        """All nodes of the firm, including those that the profile omits."""
        return self._native.firm_node_ids

    @property
    def observed_cursor(self) -> Cursor:
        """Covers everything that this client has read or received a receipt for."""
        return self._native.observed_cursor

    def parse_cursor(self, token: str) -> Cursor:
        """The inverse of `str(cursor)`. Rejects a damaged token and one of another committee."""
        return self._native.parse_cursor(token)


class BaseProducer:
    def __init__(self, native: _native.Producer) -> None:
        self._native = native

    @property
    def name(self) -> str:
        """The name of an unnamed producer is random, and changes over time."""
        return self._native.name

    @property
    def publish_count(self) -> int:
        """How many calls of `publish` have taken effect, including interrupted ones."""
        return self._native.publish_count

    @property
    def is_stopped(self) -> bool:
        """Whether a message has failed since the last `resume`."""
        return self._native.is_stopped

    @property
    def counters(self) -> ProducerCounters:
        return self._native.counters


class BasePendingReceipt:
    __slots__ = ("_native",)

    def __init__(self, native: _native.PendingReceipt) -> None:
        self._native = native

    @property
    def producer_sequence(self) -> int | None:
        """The message's number, or `None` if the producer refused it without queueing it."""
        return self._native.producer_sequence

    @property
    def is_done(self) -> bool:
        """Whether the message has an outcome."""
        return self._native.is_done


class BaseSubscriber:
    def __init__(self, native: _native.Subscriber) -> None:
        self._native = native

    @property
    def cursor(self) -> Cursor:
        """Resumes after the last message returned. A waiting read moves it past filtered ones."""
        return self._native.cursor

    @property
    def read_count(self) -> int:
        """How many messages the reads have taken, including interrupted ones."""
        return self._native.read_count

    @property
    def node_id(self) -> int | None:
        """The node that served the latest read."""
        return self._native.node_id

    @property
    def failover_count(self) -> int:
        return self._native.failover_count

    def close(self) -> None:
        """Ends iteration and makes reads raise `SubscriberClosedError`, also waiting ones.

        It may be called from any thread and from a signal handler.
        """
        self._native.close()


class BaseConsumer:
    def __init__(self, native: _native.Consumer) -> None:
        self._native = native

    @property
    def cursor(self) -> Cursor:
        """What the nodes had when the consumer was opened, merged with every later commit."""
        return self._native.cursor

    def commit(self, cursor: Cursor | str) -> None:
        """Lets the nodes delete what `cursor` covers. It is sent in the background."""
        self._native.commit(cursor)
