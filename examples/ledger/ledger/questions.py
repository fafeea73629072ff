"""Checks the operator's answers to `ledger restore`.

No answer has a default, because the application may add rows between a question and its answer.
"""

from collections.abc import Collection, Iterable, Mapping

from .database import Connection, LedgerError

# The key of a row, and the key of the instruction that the operator has chosen for it, if any.
Answer = tuple[str, str | None]


def check_answers(
    choices: Mapping[str, Collection[str | None]], answers: Iterable[Answer], question: str
) -> dict[str, str | None]:
    """Raises `question` unless `answers` has one of the `choices` for each row, and nothing else."""
    question = question if choices else "no row needs this option"
    chosen_keys: dict[str, str | None] = {}
    for key, chosen_key in answers:
        if key not in choices:
            raise LedgerError(f"{key!r} is not the key of a listed row; {question}")
        if chosen_key not in choices[key]:
            raise LedgerError(f"{chosen_key!r} is not listed for {key}; {question}")
        if chosen_keys.setdefault(key, chosen_key) != chosen_key:
            raise LedgerError(f"{key} has two different answers; {question}")
    if len(chosen_keys) < len(choices):
        raise LedgerError(question)
    return chosen_keys


def describe_rows(connection: Connection, keys: Collection[str]) -> dict[str, str]:
    """Returns each of `keys` with its request ID, if it has one."""
    query = "SELECT key, request_id FROM outbox_requests WHERE key = ANY(%s)"
    rows = connection.execute(query, [list(keys)])
    return {key: key for key in keys} | {key: f"{key} (request ID {it})" for key, it in rows}
