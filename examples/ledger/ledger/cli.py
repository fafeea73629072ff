"""A settlement ledger on PostgreSQL that applies each Rivenhall instruction once."""

import argparse
import logging
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TextIO

import psycopg
from rivenhall import Client, RivenhallError

from . import outbox
from .consumer import FencedError, run_consumer
from .database import Connection, LedgerError, check_payee, connect_database, create_schema
from .instructions import InvalidInstruction
from .publisher import run_publisher
from .questions import Answer
from .requests import UnknownOutcomeError, submit_once
from .restore import restore_outbox

# Lets a supervisor leave a fenced consumer stopped. A restart would fence its successor.
FENCED_EXIT_STATUS = 3
UNKNOWN_OUTCOME_EXIT_STATUS = 4
INTERRUPTED_EXIT_STATUS = 130


def parse_answer(text: str) -> Answer:
    key, separator, chosen_key = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"expected two keys joined by '=', but got {text!r}")
    return key, chosen_key


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="ledger", description=__doc__)
    parser.add_argument(
        "--database", default="", help="a PostgreSQL connection string; default: the PG* variables"
    )
    profile = argparse.ArgumentParser(add_help=False)
    profile.add_argument("--profile", required=True, help="the firm's client.toml")
    request = argparse.ArgumentParser(add_help=False)
    request.add_argument(
        "--request-id",
        help="any unique text; a command that is repeated with it submits nothing again",
    )
    commands = parser.add_subparsers(dest="command", required=True)

    commands.add_parser("init", parents=[profile], help="create the tables")
    commands.add_parser("consume", parents=[profile], help="apply all firms' instructions")
    publish = commands.add_parser("publish", parents=[profile], help="publish the outbox")
    publish.add_argument("producer", choices=outbox.PRODUCERS)
    limit = commands.add_parser(
        "limit", parents=[request], help="set the largest order of an account"
    )
    limit.add_argument("account")
    limit.add_argument("max_amount", type=int)
    order = commands.add_parser("order", parents=[request], help="pay another firm")
    order.add_argument("account")
    order.add_argument("payee", help="a firm")
    order.add_argument("amount", type=int)
    cancel = commands.add_parser("cancel", parents=[request], help="cancel an order")
    cancel.add_argument("order_key", help="what `ledger order` printed")
    commands.add_parser("positions", help="print each firm's net position")
    restore = commands.add_parser(
        "restore", parents=[profile], help="complete the outbox of a backup"
    )
    answers = restore.add_argument_group("answers", "only when the command asks for them")
    add_answer = partial(answers.add_argument, nargs="*", action="extend", default=[])
    add_answer("--unpublished", metavar="ROW", help="a further instruction")
    add_answer(
        "--repeats", metavar="ROW=PUBLISHED", type=parse_answer, help="what the row is or repeats"
    )
    add_answer(
        "--requires",
        metavar="ROW=KEY",
        type=parse_answer,
        help="an order's limit change, or a cancellation's order",
    )
    return parser.parse_args()


def write_line(stream: TextIO | None, line: str) -> None:
    """Bypasses the buffer of `stream`, whose failed flush at exit would change the status to 120.

    `stream` is `None` if its descriptor was closed at the start.
    """
    if stream is not None:
        with open(stream.fileno(), "wb", closefd=False) as output:
            output.write(f"{line}\n".encode(stream.encoding, "backslashreplace"))


def run_single_command(connection: Connection, options: argparse.Namespace) -> None:
    def submit_instruction(submit: Callable[..., str], *arguments: str | int) -> None:
        report_key = partial(write_line, sys.stdout)
        submit_once(connection, options.request_id, report_key, submit, *arguments)

    match options.command:
        case "init":
            create_schema(connection, Client.connect(options.profile), outbox.PRODUCERS)
        case "limit":
            limit = options.account, options.max_amount
            submit_instruction(outbox.submit_limit_change, *limit)
        case "order":
            check_payee(connection, options.payee)
            order = options.account, options.payee, options.amount
            submit_instruction(outbox.submit_order, *order)
        case "cancel":
            submit_instruction(outbox.submit_cancellation, options.order_key)
        case "restore":
            client = Client.connect(options.profile)
            row_count = restore_outbox(
                connection, client, options.unpublished, options.repeats, options.requires
            )
            print(f"added {row_count} rows to the outbox")
            for old_key, new_key in connection.execute("SELECT * FROM outbox_renumbered"):
                print(f"the instruction that was submitted as {old_key} is now {new_key}")
        case "positions":
            for firm, balance in connection.execute("SELECT * FROM positions ORDER BY firm"):
                print(firm, balance)


def main() -> int:
    options = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    try:
        if options.command == "consume":
            run_consumer(options.database, Client.connect(options.profile))
        elif options.command == "publish":
            run_publisher(options.database, Client.connect(options.profile), options.producer)
        else:
            with connect_database(options.database) as connection:
                run_single_command(connection, options)
    except psycopg.errors.UndefinedTable as error:
        print(f"error: {error.diag.message_primary}; run `ledger init`", file=sys.stderr)
        return 1
    except (LedgerError, InvalidInstruction, RivenhallError, psycopg.Error) as error:
        with suppress(OSError):
            write_line(sys.stderr, f"error: {error}")
        if isinstance(error, UnknownOutcomeError):
            return UNKNOWN_OUTCOME_EXIT_STATUS
        return FENCED_EXIT_STATUS if isinstance(error, FencedError) else 1
    except KeyboardInterrupt:
        return INTERRUPTED_EXIT_STATUS
    return 0
