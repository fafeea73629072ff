"""One firm's PostgreSQL server and `ledger` processes. All programs come from PATH."""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from typing import Any, Self

import psycopg
from ledger.database import Connection, connect_database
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


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + HANG_TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.05)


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
        result = subprocess.run(command, capture_output=True, text=True, check=False)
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
