"""gRPC stubs and a TCP proxy with faults, for clusters of `harness`."""

import asyncio
import collections
import re
import subprocess
import sys
import tempfile
import threading
from pathlib import Path
from types import SimpleNamespace

import harness

SERVICE = "rivenhall.v1.BroadcastService"


def load_schema():
    """Compile proto/ of the working directory, and return its message classes."""
    from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

    with tempfile.NamedTemporaryFile() as file:
        subprocess.run(
            [
                sys.executable,
                "-m",
                "grpc_tools.protoc",
                "-Iproto",
                "--include_imports",
                f"--descriptor_set_out={file.name}",
                "proto/rivenhall/v1/service.proto",
            ],
            check=True,
        )
        files = descriptor_pb2.FileDescriptorSet.FromString(Path(file.name).read_bytes()).file
    pool = descriptor_pool.DescriptorPool()
    classes = message_factory.GetMessages(files, pool)
    reasons = {
        item.number: item.name.removeprefix("REFUSAL_REASON_")
        for item in pool.FindEnumTypeByName("rivenhall.v1.RefusalReason").values
    }
    return SimpleNamespace(
        service=pool.FindServiceByName(SERVICE),
        reasons=reasons,
        **{name.rpartition(".")[2]: value for name, value in classes.items()},
    )


def create_stub(schema, grpc_module, firm_directory, node, port):
    """`grpc_module` is `grpc` or `grpc.aio`."""
    import grpc

    credentials = grpc.ssl_channel_credentials(
        *((firm_directory / name).read_bytes() for name in ("ca.crt", "client.key", "client.crt"))
    )
    options = {
        "grpc.ssl_target_name_override": f"node-{node}.rivenhall",
        "grpc.enable_http_proxy": 0,
        "grpc.use_local_subchannel_pool": 1,
        "grpc.enable_retries": 0,
        "grpc.max_receive_message_length": 16 << 20,
        "grpc.initial_reconnect_backoff_ms": 100,
        "grpc.max_reconnect_backoff_ms": 300,
        "grpc.keepalive_time_ms": 10000,
        "grpc.http2.max_pings_without_data": 0,
    }
    channel = grpc_module.secure_channel(f"127.0.0.1:{port}", credentials, list(options.items()))
    stub = SimpleNamespace(channel=channel)
    for method in schema.service.methods:
        kind = "_".join(
            "stream" if flag else "unary"
            for flag in (method.client_streaming, method.server_streaming)
        )
        setattr(
            stub,
            method.name,
            getattr(channel, kind)(
                f"/{SERVICE}/{method.name}",
                request_serializer=lambda message: message.SerializeToString(),
                response_deserializer=getattr(schema, method.output_type.name).FromString,
            ),
        )
    return stub


class ProxyEndpoint(asyncio.Protocol):
    """One socket of a proxied connection. `direction` is (source, destination) of what it receives."""

    def __init__(self, proxy, direction, target_port=None, other=None):
        self.proxy, self.direction, self.target_port, self.other = (
            proxy,
            direction,
            target_port,
            other,
        )
        self.transport, self.timer, self.queue, self.queued_bytes, self.free_time = (
            None,
            None,
            collections.deque(),
            0,
            0,
        )

    def connection_made(self, transport):
        self.transport = transport
        self.proxy.endpoints.add(self)
        if self.other is None:
            self.task = self.proxy.loop.create_task(self.connect_target())

    async def connect_target(self):
        try:
            _, self.other = await self.proxy.loop.create_connection(
                lambda: ProxyEndpoint(self.proxy, self.direction[::-1], other=self),
                "127.0.0.1",
                self.target_port,
            )
        except OSError:
            self.transport.abort()
        self.flush_queue()

    def data_received(self, data):
        now, rate = self.proxy.loop.time(), self.proxy.rates.get(self.direction)
        chunks = (
            [data[start : start + 4096] for start in range(0, len(data), 4096)]
            if rate and data
            else [data]
        )
        for chunk in chunks:
            self.free_time = max(self.free_time, now) + len(chunk) / rate if rate else now
            self.queue.append((now, self.free_time, chunk))
        self.queued_bytes += len(data)
        if self.queued_bytes > 4 << 20:
            self.transport.pause_reading()
        if self.timer is None:
            self.flush_queue()

    def connection_lost(self, error):
        self.data_received(b"")
        if self.other is None and self.task.done():
            self.proxy.endpoints.discard(self)

    def flush_queue(self):
        if self.timer is not None:
            self.timer.cancel()
            self.timer = None
        while self.queue and self.other is not None and self.proxy.blocked[self.direction] <= 0:
            arrival_time, free_time, data = self.queue[0]
            due_time = free_time if self.direction in self.proxy.rates else arrival_time
            due_time += self.proxy.delays.get(self.direction, 0)
            if due_time > self.proxy.loop.time() + 0.001:
                self.timer = self.proxy.loop.call_at(due_time, self.flush_queue)
                break
            self.queue.popleft()
            self.queued_bytes -= len(data)
            if not data:
                self.other.transport.close()
                self.proxy.endpoints.discard(self)
            elif not self.other.transport.is_closing():
                self.other.transport.write(data)
        if self.queued_bytes <= 4 << 20:
            self.transport.resume_reading()


class Proxy:
    """Forwards TCP. Each direction can be blocked, delayed (seconds) or limited (bytes per second)."""

    def __init__(self):
        self.loop = asyncio.new_event_loop()
        self.blocked, self.delays, self.rates, self.endpoints = collections.Counter(), {}, {}, set()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add_route(self, direction, listen_port, target_port):
        server = self.loop.create_server(
            lambda: ProxyEndpoint(self, direction, target_port), "127.0.0.1", listen_port
        )
        asyncio.run_coroutine_threadsafe(server, self.loop).result()

    def flush_queues(self):
        self.loop.call_soon_threadsafe(
            lambda: [endpoint.flush_queue() for endpoint in list(self.endpoints)]
        )

    def block_directions(self, directions):
        self.blocked.update(directions)

    def unblock_directions(self, directions):
        self.blocked.subtract(directions)
        self.flush_queues()

    def reset_connections(self, directions):
        def abort_endpoints():
            for endpoint in list(self.endpoints):
                if endpoint.direction in directions or endpoint.direction[::-1] in directions:
                    endpoint.queue.clear()
                    endpoint.transport.abort()

        self.loop.call_soon_threadsafe(abort_endpoints)


def route_peers(cluster, extra_port_count=0):
    """Route all peer connections of the stopped `cluster` through a new proxy, and return that."""
    proxy, count = Proxy(), len(cluster.nodes)
    cluster_ports = set(range(cluster.base_port, cluster.base_port + 3 * count))
    port_count = count * count + extra_port_count
    proxy.base_port = next(
        port
        for port in (harness.choose_base_port(port_count) for _ in range(100))
        if cluster_ports.isdisjoint(range(port, port + port_count))
    )
    for source in cluster.nodes:
        text = (cluster.directory / "committee.toml").read_text()
        for target in set(cluster.nodes) - {source}:
            port, target_port = (
                proxy.base_port + source * count + target,
                cluster.base_port + 3 * target,
            )
            proxy.add_route((source, target), port, target_port)
            text = re.sub(rf':{target_port}"', f':{port}"', text)
        cluster.get_path(source, "committee.toml").write_text(text)
        cluster.configure_nodes([source], committee="committee.toml")
    return proxy


def list_directions(sources, targets, is_two_way=True):
    pairs = [(source, target) for source in sources for target in targets if source != target]
    return list({*pairs, *(pair[::-1] for pair in pairs if is_two_way)})
