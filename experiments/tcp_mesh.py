"""Measures an unpaced TCP full mesh without TLS: the network's limit on a set of machines.

Run `tcp_mesh.py START_TIME INDEX HOST...` on each host. It prints the MB/s that the host receives.
"""

import contextlib
import socket
import sys
import time
from threading import Thread

PORT = 6999
WARM_UP_S, DURATION_S = 5, 6
BUFFER = bytearray(256 << 10)
read_sizes: list[int] = []


def send_stream(host: str) -> None:
    with contextlib.suppress(OSError), socket.create_connection((host, PORT)) as connection:
        while True:
            connection.sendall(BUFFER)


def receive_stream(listener: socket.socket) -> None:
    with contextlib.suppress(OSError), listener.accept()[0] as connection:
        while size := connection.recv_into(BUFFER):
            read_sizes.append(size)


def main() -> None:
    start_time, index, *hosts = sys.argv[1:]
    del hosts[int(index)]
    listener = socket.create_server(("", PORT), backlog=len(hosts))
    time.sleep(float(start_time) - time.time())
    for host in hosts:
        Thread(target=receive_stream, args=(listener,), daemon=True).start()
        Thread(target=send_stream, args=(host,), daemon=True).start()
    time.sleep(WARM_UP_S)
    first_index = len(read_sizes)
    time.sleep(DURATION_S)
    print(round(sum(read_sizes[first_index:]) / DURATION_S / 1e6))
    time.sleep(1)


if __name__ == "__main__":
    main()
