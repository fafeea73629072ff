"""One firm's PostgreSQL server and `ledger` processes. All programs come from PATH."""

import itertools
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

import psycopg
from ledger.database import Connection, connect_database
from rivenhall import Client, Message
from rivenhall.testing import LocalCluster

# Reached only by a process that hangs, even on a busy machine.
HANG_TIMEOUT_SECONDS = 120
# PostgreSQL refuses to run as root.
SERVER_USER = "nobody" if os.geteuid() == 0 else None
SERVICES = ["consume", "publish payments", "publish risk"]

SHARED_TABLES = {
    "instructions": "key, fingerprint, subject, requires, payload, rejection",
    **dict.fromkeys(["conflicts", "limits", "orders", "cancellations", "positions"], "*"),
}
Rows = list[tuple[Any, ...]]
# The producer, the subject, the payload and `requires`.
Publication = tuple[str | None, str, bytes, list[str]]


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + HANG_TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.05)


def publish_messages(profile: Path, publications: list[Publication]) -> list[Message]:
    """Bypasses the outbox, and returns the messages as they are delivered."""
    client = Client.connect(profile)
    subscriber = client.subscribe(client.get_status().delivered)
    producers = {name: client.create_producer(name) for name, *_ in publications}
    for name, subject, payload, requires in publications:
        producers[name].publish(subject, payload, requires=requires).wait()
    return list(itertools.islice(subscriber, len(publications)))


def read_shared_tables(connection: Connection) -> dict[str, Rows]:
    return {
        table: sorted(connection.execute(f"SELECT {columns} FROM {table}"))
        for table, columns in SHARED_TABLES.items()
    }


class PostgresServer:
    """Listens only on a Unix socket in its data directory."""

    def __init__(self) -> None:
        # Not under pytest's directory, which SERVER_USER cannot enter.
        self.directory = tempfile.mkdtemp(prefix="ledger-postgres-")
        self.conninfo = f"host={self.directory} port=5432 user=ledger dbname=postgres"
        if SERVER_USER:
            shutil.chown(self.directory, SERVER_USER)
        options = ["--username=ledger", "--auth=trust", "--encoding=UTF8", "--no-locale"]
        assert self.spawn_program("initdb", "--no-sync", *options).wait() == 0
        self.start_server()

    def spawn_program(self, *command: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [*command, "-D", "."], cwd=self.directory, user=SERVER_USER, stdout=subprocess.DEVNULL
        )

    def start_server(self) -> None:
        self.process = self.spawn_program("postgres", "-h", "", "-p", "5432", "-k", self.directory)
        wait_until(
            lambda: psycopg.pq.PGconn.ping(self.conninfo.encode()) == psycopg.pq.Ping.OK,
            "PostgreSQL accepts connections",
        )

    def kill_server(self) -> None:
        """SIGQUIT aborts all processes without a checkpoint, so a start runs crash recovery."""
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()

    def copy_directory(self, source: str | Path, destination: str | Path) -> None:
        self.kill_server()
        shutil.rmtree(destination, ignore_errors=True)
        subprocess.run(["cp", "--archive", source, destination], check=True)
        self.start_server()

    def save_backup(self, backup_directory: Path) -> None:
        self.copy_directory(self.directory, backup_directory)

    def load_backup(self, backup_directory: Path) -> None:
        self.copy_directory(backup_directory, self.directory)

    def close(self) -> None:
        self.kill_server()
        shutil.rmtree(self.directory)


class Firm:
    """An initialized database. Services are started one by one, and log to standard error."""

    def __init__(self, cluster: LocalCluster, name: str) -> None:
        self.name, self.profile = name, cluster.get_profile(name)
        self.server = PostgresServer()
        self.services: dict[str, subprocess.Popen[bytes]] = {}
        self.processes: list[subprocess.Popen[bytes]] = []

    def build_command(self, *arguments: str) -> list[str]:
        return ["ledger", f"--database={self.server.conninfo}", *arguments]

    def run_command(self, *arguments: str, expected_status: int = 0) -> str:
        """Returns the standard output and the standard error."""
        command = self.build_command(*arguments)
        result = subprocess.run(
            command, capture_output=True, text=True, check=False, timeout=HANG_TIMEOUT_SECONDS
        )
        assert result.returncode == expected_status, result.stderr
        return (result.stdout + result.stderr).strip()

    def start_service(self, service: str) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(
            self.build_command(*service.split(), f"--profile={self.profile}")
        )
        self.services[service] = process
        self.processes.append(process)
        return process

    def kill_service(self, service: str) -> None:
        process = self.services.pop(service)
        process.kill()
        assert process.wait() == -signal.SIGKILL, f"`{service}` of {self.name} exited by itself"

    def run_services(self, instruction_count: int, *commands: str) -> None:
        """Submits `commands`, and runs all services until `instruction_count` are applied."""
        for command in commands:
            self.run_command(*command.split())
        for service in SERVICES:
            self.start_service(service)
        self.wait_for_condition(f"count(*) = {instruction_count} FROM instructions")
        self.wait_for_condition("count(*) = count(message_id) FROM outbox")
        for service in SERVICES:
            self.kill_service(service)

    def run_consumer(self, instruction_count: int) -> None:
        self.start_service("consume")
        self.wait_for_condition(f"count(*) = {instruction_count} FROM instructions")
        self.kill_service("consume")

    def connect_database(self) -> Connection:
        return connect_database(self.server.conninfo)

    def query_rows(self, query: str) -> Rows:
        with self.connect_database() as connection:
            return connection.execute(query).fetchall()

    def wait_for_condition(self, sql_condition: str) -> None:
        def check_condition() -> bool:
            for service, process in self.services.items():
                assert process.poll() is None, f"`{service}` of {self.name} exited by itself"
            return self.query_rows(f"SELECT {sql_condition}") == [(True,)]

        wait_until(check_condition, f"{self.name} has {sql_condition}")

    def __enter__(self) -> Self:
        try:
            self.run_command("init", f"--profile={self.profile}")
        except BaseException:
            self.server.close()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        self.server.close()


def switch_database(firm: Firm, encoding: str, options: str = "") -> None:
    with firm.connect_database() as connection:
        connection.execute(
            f"CREATE DATABASE other ENCODING {encoding} {options} TEMPLATE template0"
        )
    firm.server.conninfo += " dbname=other"
