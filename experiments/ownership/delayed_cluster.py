"""Real nodes whose peer connections pass through proxies with the delays of data/regions.toml."""

import asyncio
import json
import re
import signal
import time
import tomllib
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

REGIONS = tomllib.loads(Path("data/regions.toml").read_text())
PORTS_PER_NODE = 3
PIPE, DEVNULL = asyncio.subprocess.PIPE, asyncio.subprocess.DEVNULL
Process = asyncio.subprocess.Process


async def wait_until(condition: Callable[[], Awaitable[object]], timeout_s: float = 120) -> None:
    async with asyncio.timeout(timeout_s):
        while not await condition():
            await asyncio.sleep(0.05)


class Cluster:
    """Node `i` is in region `i % 8`, so siblings are in different ones. Clients have no delay."""

    def __init__(self, binaries: Path, directory: Path, node_count: int, delay_factor: float):
        self.binaries, self.directory, self.delay_factor = binaries, directory, delay_factor
        self.nodes = range(node_count)
        self.processes: dict[int, Process] = {}
        self.liars: set[int] = set()
        self.cut_links: set[tuple[int, int]] = set()
        """Each source and destination whose bytes are held back."""

    async def spawn_command(self, arguments: str) -> Process:
        command = [str(self.binaries / "rivenhall"), *arguments.split()]
        return await asyncio.create_subprocess_exec(
            *command, cwd=self.directory, stdin=PIPE, stdout=PIPE, stderr=PIPE
        )

    async def query_node(self, node: int, arguments: str) -> list[Any]:
        process = await self.spawn_command(f"{arguments} --profile node-{node}/client.toml")
        output, _ = await process.communicate()
        return [json.loads(line) for line in output.splitlines()]

    async def is_ready(self, node: int) -> bool:
        return any(it["ready"] for it in await self.query_node(node, "status --json"))

    async def wait_until_ready(self, node: int) -> None:
        await wait_until(partial(self.is_ready, node))

    async def start_node(self, node: int, *flags: str) -> None:
        binary = self.binaries / ("rivenhall-testbed" if node in self.liars else "rivenhall")
        arguments = ["node", "run", "--config", f"node-{node}/node.toml", "--stop-on-stdin-close"]
        with (self.directory / f"node-{node}/node.log").open("ab") as log:
            self.processes[node] = await asyncio.create_subprocess_exec(
                binary, *arguments, *flags, cwd=self.directory, stdin=PIPE, stdout=log, stderr=log
            )

    async def stop_node(self, node: int, number: signal.Signals = signal.SIGKILL) -> None:
        process = self.processes.pop(node)
        assert process.returncode is None, f"node {node} has exited with {process.returncode}"
        process.send_signal(number)
        await process.wait()

    def cut_node(self, node: int, directions: str = "in out") -> None:
        for peer in self.nodes:
            self.cut_links |= {(peer, node)} if "in" in directions else set()
            self.cut_links |= {(node, peer)} if "out" in directions else set()

    async def forward_bytes(
        self, link: tuple[int, int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        delay_s = REGIONS["round_trip_ms"][link[0] % 8][link[1] % 8] / 2000 * self.delay_factor
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(1024)

        async def write_chunks() -> None:
            while (item := await queue.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                while link in self.cut_links:
                    await asyncio.sleep(0.01)
                if not writer.is_closing():
                    writer.write(item[1])
            writer.close()

        task = asyncio.create_task(write_chunks())
        with suppress(OSError):
            while chunk := await reader.read(1 << 16):
                await queue.put((time.monotonic() + delay_s, chunk))
        await queue.put((0, b""))
        await task

    async def start_proxy(self, source: int, destination: int, port: int, target: int) -> None:
        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with suppress(OSError, asyncio.CancelledError):
                peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", target)
                await asyncio.gather(
                    self.forward_bytes((source, destination), reader, peer_writer),
                    self.forward_bytes((destination, source), peer_reader, writer),
                )
            writer.close()

        await asyncio.start_server(serve, "127.0.0.1", port)

    async def generate_files(self, nodes_per_firm: int, base_port: int, limits: str) -> None:
        """Gives each node a committee file with its own proxies as the peers' addresses."""
        layout = f"--nodes {len(self.nodes)} --nodes-per-firm {nodes_per_firm}"
        command = f"dev {layout} --dir . --base-port {base_port} --generate-only"
        assert await (await self.spawn_command(command)).wait() == 0
        path = self.directory / "committee.toml"
        committee = path.read_text()
        for line in limits.splitlines():
            committee = re.sub(rf"(?m)^{line.split()[0]} = .*", line, committee)
        for node in self.nodes:
            region = f'region = "{REGIONS["regions"][node % 8]}"'
            committee = committee.replace('region = "local"', region, 1)
        path.write_text(committee)
        for node in self.nodes:
            text = committee
            for peer in set(self.nodes) - {node}:
                target = base_port + PORTS_PER_NODE * peer
                port = base_port + len(self.nodes) * (PORTS_PER_NODE + node) + peer
                text = text.replace(f':{target}"', f':{port}"')
                await self.start_proxy(node, peer, port, target)
            (self.directory / f"node-{node}/committee.toml").write_text(text)
            self.edit_config(node, "../committee.toml", "committee.toml")
            self.edit_config(node, "messages = false", "messages = true")
            self.edit_config(node, "128MiB", "16MiB")

    def edit_config(self, node: int, old: str, new: str) -> None:
        path = self.directory / f"node-{node}/node.toml"
        path.write_text(path.read_text().replace(old, new))


@asynccontextmanager
async def create_cluster(
    binaries: Path, node_count: int, delay_factor: float = 1
) -> AsyncIterator[Cluster]:
    """Keeps the directory after a failure."""
    directory = TemporaryDirectory()
    cluster = Cluster(binaries.resolve(), Path(directory.name), node_count, delay_factor)
    try:
        yield cluster
    except BaseException:
        print("the files are in", Path(directory.name).rename(directory.name + "-failed"))
        raise
    finally:
        for process in cluster.processes.values():
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()
        directory.cleanup()
