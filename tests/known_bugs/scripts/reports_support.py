"""A minimal gRPC client on HTTP/2 frames, and a TCP proxy with a bandwidth limit. Only the standard library is needed."""

import re
import shutil
import socket
import ssl
import struct
import threading
import time
from contextlib import suppress
from pathlib import Path

import harness

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM, END_HEADERS, ACK = 1, 4, 1
CONNECTION_LIFETIME_S = 400
SERVICE = "/rivenhall.v1.BroadcastService/"


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number: int, value: int | str | bytes) -> bytes:
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    value = value.encode() if isinstance(value, str) else value
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def encode_frame(kind: int, flags: int, stream_id: int, body: bytes = b"") -> bytes:
    return len(body).to_bytes(3) + struct.pack(">BBI", kind, flags, stream_id) + body


def read_memory_mib(process_id: int, key: str = "VmRSS") -> int:
    return (
        int(Path(f"/proc/{process_id}/status").read_text().split(key + ":")[1].split()[0]) // 1024
    )


def get_grpc_port(cluster: harness.Cluster, node: int) -> int:
    return cluster.base_port + harness.PORTS_PER_NODE * node + 1


class Connection:
    """One client connection. `responses` holds the DATA bytes of each stream, and `ended` the finished streams."""

    def __init__(
        self, cluster: harness.Cluster, node: int, context=None, keep_responses: bool = True
    ) -> None:
        plain = socket.create_connection(("127.0.0.1", get_grpc_port(cluster, node)), timeout=30)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        context = context or cluster.create_tls_context(node)
        self.socket = context.wrap_socket(plain, server_hostname=f"node-{node}.rivenhall")
        self.buffer, self.next_stream_id, self.keep_responses = bytearray(), 1, keep_responses
        self.responses: dict[int, bytes] = {}
        self.response_bytes: dict[int, int] = {}
        self.ended: set[int] = set()
        self.deadline = time.monotonic() + CONNECTION_LIFETIME_S
        self.socket.sendall(
            harness.HTTP2_PREFACE
            + encode_frame(SETTINGS, 0, 0, struct.pack(">HI", 4, 1 << 30))
            + encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
        )
        while self.read_frame() != WINDOW_UPDATE:
            pass

    def encode_call(self, path: str, request: bytes, is_last: bool) -> tuple[int, bytes]:
        stream_id, self.next_stream_id = self.next_stream_id, self.next_stream_id + 2
        headers = {
            ":method": "POST",
            ":scheme": "https",
            ":path": path,
            ":authority": "rivenhall",
            "content-type": "application/grpc",
            "te": "trailers",
        }
        block = b"".join(
            bytes([0, len(name), *name.encode(), len(value), *value.encode()])
            for name, value in headers.items()
        )
        body = struct.pack(">BI", 0, len(request)) + request
        frames = [
            encode_frame(
                DATA,
                END_STREAM * (is_last and offset + 16384 >= len(body)),
                stream_id,
                body[offset : offset + 16384],
            )
            for offset in range(0, len(body), 16384)
        ]
        return stream_id, encode_frame(HEADERS, END_HEADERS, stream_id, block) + b"".join(frames)

    def start_call(self, path: str, request: bytes, is_last: bool = True) -> int:
        """Send one request of less than 4 MiB, which is the node's stream window."""
        stream_id, frames = self.encode_call(path, request, is_last)
        self.socket.sendall(frames)
        return stream_id

    def read_frame(self) -> int:
        if time.monotonic() > self.deadline:
            raise TimeoutError(f"the connection is older than {CONNECTION_LIFETIME_S} s")
        while len(self.buffer) < 9 or len(self.buffer) < 9 + int.from_bytes(self.buffer[:3]):
            chunk = self.socket.recv(1 << 16)
            if not chunk:
                raise ConnectionError("the node closed the connection")
            self.buffer += chunk
        size, (kind, flags, stream_id) = (
            int.from_bytes(self.buffer[:3]),
            struct.unpack(">BBI", self.buffer[3:9]),
        )
        body = bytes(self.buffer[9 : 9 + size])
        del self.buffer[: 9 + size]
        if kind in (SETTINGS, PING) and not flags & ACK:
            self.socket.sendall(encode_frame(kind, ACK, 0, body if kind == PING else b""))
        elif kind == DATA:
            self.response_bytes[stream_id] = self.response_bytes.get(stream_id, 0) + size
            if self.keep_responses:
                self.responses[stream_id] = self.responses.get(stream_id, b"") + body
            if size > 1024:
                self.socket.sendall(encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", size)))
        elif kind == RST_STREAM or (kind == HEADERS and flags & END_STREAM):
            self.ended.add(stream_id)
        elif kind == GOAWAY:
            raise ConnectionError(f"GOAWAY {body[4:]!r}")
        return kind

    def read_in_background(self) -> None:
        def read_frames() -> None:
            with suppress(OSError, ValueError):
                while True:
                    self.read_frame()

        self.socket.settimeout(None)
        threading.Thread(target=read_frames, daemon=True).start()


class Link:
    """A bandwidth limit that several connections share."""

    def __init__(self, bytes_per_second: float) -> None:
        self.bytes_per_second, self.byte_count, self.free_at, self.lock = (
            bytes_per_second,
            0,
            0.0,
            threading.Lock(),
        )

    def wait_for_capacity(self, size_bytes: int) -> None:
        with self.lock:
            self.byte_count += size_bytes
            self.free_at = (
                max(self.free_at, time.monotonic() - 0.01) + size_bytes / self.bytes_per_second
            )
            delay_s = self.free_at - time.monotonic()
        time.sleep(max(0, delay_s))


def start_proxy(target_port: int, upstream: Link, downstream: Link) -> int:
    """Forward a new loopback port to `target_port`, without loss and with small buffers. Return that port."""
    listener = socket.socket()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
    listener.bind(("127.0.0.1", harness.choose_base_port(1)))
    listener.listen(1024)

    def copy_bytes(source: socket.socket, target: socket.socket, link: Link) -> None:
        with suppress(OSError):
            while chunk := source.recv(8192):
                link.wait_for_capacity(len(chunk))
                target.sendall(chunk)
        for end in (source, target):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        source.close()

    def accept_connections() -> None:
        while True:
            client, server = listener.accept()[0], socket.socket()
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
            if server.connect_ex(("127.0.0.1", target_port)):
                client.close()
                continue
            for arguments in ((client, server, upstream), (server, client, downstream)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def write_proxied_profile(profile_path: Path, upstream: Link, downstream: Link) -> Path:
    """Copy a client profile, with a proxy in front of each endpoint."""
    path = profile_path.with_name("proxied.toml")
    path.write_text(
        re.sub(
            r"(?<=127\.0\.0\.1:)\d+",
            lambda port: str(start_proxy(int(port[0]), upstream, downstream)),
            profile_path.read_text(),
        )
    )
    return path


def set_limits(cluster: harness.Cluster, **limits: int) -> None:
    """Change `[limits]` of a cluster that has not started, and format its data directories for the new committee."""
    path = cluster.directory / "committee.toml"
    for key, value in limits.items():
        path.write_text(re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", path.read_text()))
    for node in cluster.nodes:
        shutil.rmtree(cluster.get_path(node, "data"))
        harness.run_command("node", "init", "--config", cluster.get_path(node, "node.toml"))


def create_client_context(cluster: harness.Cluster, name: str, *permissions: str) -> ssl.SSLContext:
    """Issue a client of firm 0. Its nodes need SIGHUP afterwards."""
    directory = cluster.directory / "firm-0"
    harness.run_command("client", "issue", "--dir", directory, name, *permissions)
    context = cluster.create_tls_context(0)
    context.load_cert_chain(
        directory / f"client-{name}" / "client.crt", directory / f"client-{name}" / "client.key"
    )
    return context
