"""Makes a command that submits an instruction safe to repeat.

A commit may succeed although its connection fails. An application learns the outcome from the rows
that it wrote in the same transaction. The command line has none, so it stores a request ID.
"""

import uuid
from collections.abc import Callable

import psycopg
from rivenhall import Requirement

from .database import Connection, LedgerError


class UnknownOutcomeError(LedgerError):
    """The instruction may have been submitted."""


def check_restored_instructions(connection: Connection, key: str) -> None:
    """Refuses the uncommitted row `key` if it equals an instruction which a restore has copied.

    The row's transaction has a lock on the outbox, so no restore can commit between this and it.
    """
    instruction = Requirement.parse(key)
    if row := connection.execute(
        """SELECT key FROM outbox_restored JOIN instructions USING (key)
           JOIN outbox USING (subject, payload) WHERE (producer, producer_sequence) = (%s, %s)""",
        (instruction.producer, instruction.producer_sequence),
    ).fetchone():
        raise LedgerError(
            f"the equal instruction {row[0]} is published, and a restore has lost its request ID; "
            "if this is another one, delete that key from outbox_restored and repeat the command"
        )


def submit_once(
    connection: Connection,
    request_id: str | None,
    report_key: Callable[[str], None],
    submit: Callable[..., str],
    *arguments: str | int,
) -> None:
    """Reports the key from `submit(connection, *arguments)`, or from an earlier equal call.

    If `request_id` is `None`, the call is not a repetition, and gets a random one.
    """
    may_be_repetition = request_id is not None
    request_id = uuid.uuid4().hex if request_id is None else request_id
    if not request_id:
        raise LedgerError("--request-id is empty")
    command = f"{submit.__name__}{arguments!r}"
    key = None
    try:
        with connection.transaction():
            # The update waits for a concurrent call, and returns its row.
            [(stored_command, stored_key)] = connection.execute(
                """INSERT INTO outbox_requests VALUES (%s, %s) ON CONFLICT (request_id)
                   DO UPDATE SET key = outbox_requests.key RETURNING command, key""",
                (request_id, command),
            )
            if stored_command != command:
                raise LedgerError(f"--request-id {request_id!r} was used for {stored_key}")
            key = str(stored_key or submit(connection, *arguments))
            if may_be_repetition and not stored_key:
                check_restored_instructions(connection, key)
            statement = "UPDATE outbox_requests SET key = %s WHERE request_id = %s"
            connection.execute(statement, (key, request_id))
        report_key(key)
    except (psycopg.Error, OSError, KeyboardInterrupt) as error:
        if key is None:
            raise
        raise UnknownOutcomeError(
            f"{key} may have been submitted; repeat the command with "
            f"--request-id={request_id} ({error!r})"
        ) from error
