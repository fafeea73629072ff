"""Makes a command that submits an instruction safe to repeat.

A commit may succeed although its connection fails. An application learns the outcome from the rows
that it wrote in the same transaction. The command line has none, so it stores a request ID.
"""

from collections.abc import Callable

import psycopg

from .database import Connection, LedgerError
from .instructions import encode_payload


class UnknownOutcomeError(LedgerError):
    """The instruction may have been submitted."""


def check_restored_instructions(
    connection: Connection, request_id: str | None, subject: str, *fields: str | int
) -> None:
    """Refuses a `request_id` that may belong to an instruction which a restore has copied."""
    if not request_id:
        return
    if row := connection.execute(
        """SELECT key FROM outbox_restored JOIN instructions USING (key)
           WHERE (subject, payload) = (%s, %s)
             AND NOT EXISTS (SELECT FROM outbox_requests WHERE request_id = %s)""",
        (subject, encode_payload(subject, *fields), request_id),
    ).fetchone():
        raise LedgerError(
            f"the equal instruction {row[0]} is published, and a restore has lost its request ID; "
            "if this is another one, delete that key from outbox_restored and repeat the command"
        )


def submit_once(
    connection: Connection, request_id: str, submit: Callable[..., str], *arguments: str | int
) -> str:
    """Returns the key from `submit(connection, *arguments)`, or from an earlier equal call."""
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
            statement = "UPDATE outbox_requests SET key = %s WHERE request_id = %s"
            connection.execute(statement, (key, request_id))
    except (psycopg.Error, KeyboardInterrupt) as error:
        if key is None:
            raise
        raise UnknownOutcomeError(
            f"it is unknown whether {key} was submitted; repeat the command with "
            f"--request-id={request_id} ({error!r})"
        ) from error
    return key
