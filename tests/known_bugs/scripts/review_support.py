"""Configuration and fault injection for clusters of `harness`."""

import contextlib
import http.server
import json
import os
import re
import shutil
import socket
import subprocess
import threading
import time
import urllib.parse
from pathlib import Path

import harness


def set_limits(cluster: harness.Cluster, **limits: int) -> None:
    """Change the committee's `limits`, and initialize the data directories for the new digest."""
    path = cluster.directory / "committee.toml"
    text = path.read_text()
    for key, value in limits.items():
        text, count = re.subn(rf"(?m)^{key} = .*", f"{key} = {value}", text)
        harness.require(count == 1, f"committee.toml has {count} lines that set {key}; expected 1")
    path.write_text(text)
    for node in cluster.nodes:
        shutil.rmtree(cluster.get_path(node, "data"))
        harness.run_command("node", "init", "--config", cluster.get_path(node, "node.toml"))


def set_regions(cluster: harness.Cluster, regions: list[str]) -> None:
    path, names = cluster.directory / "committee.toml", iter(regions)
    path.write_text(
        re.sub(r"(?m)^region = .*", lambda _: f'region = "{next(names)}"', path.read_text())
    )


def add_settings(cluster: harness.Cluster, node: int, table: str, **settings: object) -> None:
    """Add `settings` that the generated node.toml lacks to `table`."""
    path = cluster.get_path(node, "node.toml")
    text = path.read_text()
    if f"[{table}]\n" not in text:
        text += f"\n[{table}]\n"
    lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
    path.write_text(text.replace(f"[{table}]\n", f"[{table}]\n{lines}"))


def get_status(cluster: harness.Cluster, node: int) -> harness.Record:
    return json.loads(cluster.run_client(node, "status", "--json").stdout)


def get_error(result: harness.Result) -> str:
    return " ".join(result.stderr.decode(errors="replace").split())[-300:]


def start_archiving_cluster(cluster: harness.Cluster, url: str, **options: str) -> None:
    """Node 0 archives to `url`. Every node deletes a message as soon as that has happened."""
    cluster.configure_nodes(cluster.nodes, disk_budget="128MiB", replay_retention="0s")
    cluster.configure_nodes(cluster.nodes[1:], discard_unread_messages=True)
    add_settings(cluster, 0, "archive", url=url, flush_interval="200ms")
    if options:
        add_settings(cluster, 0, "archive.options", **options)
    cluster.start_nodes(cluster.nodes)


def wait_until_deleted(cluster: harness.Cluster) -> None:
    """Wait until node 0 has archived everything, and every log is down to its active segment."""
    harness.wait_until(
        lambda: get_status(cluster, 0)["archive"]["pending_batch_count"] == 0,
        "the upload is pending",
    )
    harness.wait_until(
        lambda: all(
            len(list(cluster.get_path(node, "data").glob("*.log"))) == 1 for node in cluster.nodes
        ),
        "sealed segments remain",
    )


def count_messages(cluster: harness.Cluster, *flags: object) -> tuple[int, int, str]:
    """Return the exit status, the line count and the error of a subscription to node 0."""
    result = cluster.run_client(
        0, "subscribe", "--idle-timeout", "1s", *flags, check=False, timeout_s=20
    )
    return result.returncode, result.stdout.count(b"\n"), get_error(result)


# Runs a command whose reads of one 4 KiB block fail with EIO. The file argv[1] holds "INODE OFFSET" of that block.
# Like a disk that remaps a sector, it removes the fault once the block is overwritten.
BAD_SECTOR_SOURCE = r"""
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argc, char **argv) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pread64, 2, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pwritev, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
    };
    struct sock_fprog program = {5, filter};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    int listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program);
    if (listener < 0) return perror("seccomp"), 2;
    if (fork()) return execv(argv[2], argv + 2);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    struct pollfd entry = {listener, POLLIN};
    while (poll(&entry, 1, -1) > 0 && entry.revents == POLLIN) {
        struct seccomp_notif call = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) continue;
        struct seccomp_notif_resp response = {call.id, 0, 0, SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        unsigned long long inode = 0, offset = 0, start = call.data.args[3];
        char path[64];
        struct stat status;
        FILE *file = fopen(argv[1], "r");
        if (file) fscanf(file, "%llu %llu", &inode, &offset), fclose(file);
        snprintf(path, sizeof path, "/proc/%u/fd/%llu", call.pid, call.data.args[0]);
        if (inode && !stat(path, &status) && status.st_ino == inode && start < offset + 4096) {
            if (call.data.nr == SYS_pwritev) unlink(argv[1]);
            else if (start + call.data.args[2] > offset) response.flags = 0, response.error = -EIO;
        }
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
    }
}
"""


def start_with_faulty_disk(cluster: harness.Cluster, node: int) -> None:
    """Start `node` so that `damage_block` can make its reads fail."""
    launcher = cluster.directory / "bad-sector"
    if not launcher.exists():
        subprocess.run(
            ["cc", "-w", "-o", launcher, "-x", "c", "-"],
            input=BAD_SECTOR_SOURCE.encode(),
            check=True,
        )
    command = harness.build_command("node", "run", "--config", cluster.get_path(node, "node.toml"))
    with cluster.get_path(node, "output.log").open("ab") as log:
        cluster.processes[node] = subprocess.Popen(
            [launcher, cluster.directory / "fault", *command], stdout=log, stderr=log
        )


def damage_block(cluster: harness.Cluster, path: Path, offset: int, is_unreadable: bool) -> None:
    """Make reads of the block at `offset` fail, or else overwrite it with random bytes."""
    if is_unreadable:
        # The link keeps the inode number from being reused.
        os.link(path, cluster.directory / "damaged-file")
        (cluster.directory / "fault").write_text(f"{path.stat().st_ino} {offset}")
    else:
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(os.urandom(min(4096, path.stat().st_size - offset)))


class S3Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_body(self, status: int, body: bytes = b"") -> None:
        self.server.is_responding.wait(300)
        time.sleep(self.server.latency_s)
        self.send_response(status)
        for name, value in {
            "Content-Length": len(body),
            "ETag": '"1"',
            "Last-Modified": self.date_time_string(),
        }.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        path, _, query = self.path.partition("?")
        if self.server.is_absent:
            return self.send_body(404)
        if not query:
            return self.send_body(
                *((200, self.server.objects[path]) if path in self.server.objects else (404,))
            )
        prefix = urllib.parse.parse_qs(query)["prefix"][0]
        names = {
            key.split(prefix)[1].split("/")[0] for key in list(self.server.objects) if prefix in key
        }
        entries = "".join(
            f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>" for name in names
        )
        self.send_body(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.is_absent:
            return self.send_body(404)
        if self.headers["If-None-Match"] and self.path in self.server.objects:
            return self.send_body(412)
        self.server.objects[self.path] = body
        self.send_body(200)

    def log_message(self, *_: object) -> None:
        pass


class S3Server(http.server.ThreadingHTTPServer):
    """An in-memory bucket. It holds its responses while `is_responding` is clear, and answers 404 while `is_absent`."""

    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", harness.choose_base_port(1)), S3Handler)
        self.objects, self.is_absent, self.latency_s = {}, False, 0.0
        self.is_responding = threading.Event()
        self.is_responding.set()
        self.options = {
            "endpoint": f"http://127.0.0.1:{self.server_port}",
            "allow_http": "true",
            "region": "test",
            "access_key_id": "test",
            "secret_access_key": "test",
        }
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        pass


class PeerProxy:
    """Carries all peer connections of the last node, and discards their bytes while `is_cut` is set."""

    def __init__(self, cluster: harness.Cluster) -> None:
        self.is_cut = False
        self.target_port = cluster.base_port + harness.PORTS_PER_NODE * cluster.nodes[-1]
        while (port := harness.choose_base_port(1)) in range(
            cluster.base_port, self.target_port + 3
        ):
            pass
        self.listener = socket.create_server(("127.0.0.1", port))
        path = cluster.directory / "committee.toml"
        path.write_text(
            path.read_text().replace(f"127.0.0.1:{self.target_port}", f"127.0.0.1:{port}")
        )
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            with contextlib.suppress(OSError):
                pair = (
                    self.listener.accept()[0],
                    socket.create_connection(("127.0.0.1", self.target_port)),
                )
                for ends in (pair, pair[::-1]):
                    threading.Thread(target=self.copy_bytes, args=ends, daemon=True).start()

    def copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                if not self.is_cut:
                    target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def encode_field(number: int, value: bytes) -> bytes:
    """Encode a Protobuf field of fewer than 128 bytes."""
    return bytes([number << 3 | 2, len(value)]) + value


def open_channel(cluster: harness.Cluster, node: int) -> "grpc.Channel":  # noqa: F821
    import grpc

    files = [
        (cluster.directory / "firm-0" / name).read_bytes()
        for name in ("ca.crt", "client.key", "client.crt")
    ]
    options = [
        ("grpc.ssl_target_name_override", f"node-{node}.rivenhall"),
        ("grpc.enable_http_proxy", 0),
    ]
    return grpc.secure_channel(
        f"127.0.0.1:{cluster.base_port + 3 * node + 1}",
        grpc.ssl_channel_credentials(*files),
        options,
    )
