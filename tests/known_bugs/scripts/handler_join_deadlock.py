"""The rest of flush_in_signal_handler. A SIGTERM handler stops a worker thread and joins it. The
worker's last `flush` never returns if the signal has interrupted a waiting `publish` of the shared producer.

With `--control` the window is never full.
"""

import subprocess
import sys
import time

import harness

APPLICATION = """
import rivenhall, signal, sys, threading, time
producer = rivenhall.Client.connect(sys.argv[1]).create_producer(window_bytes=int(sys.argv[2]))
stop_event = threading.Event()

def publish_heartbeats():
    while not stop_event.wait(0.1):
        producer.publish("heartbeat", b"")
    producer.flush()

worker = threading.Thread(target=publish_heartbeats)
worker.start()
signal.signal(signal.SIGTERM, lambda *_: (stop_event.set(), worker.join(), sys.exit(0)))
print(flush=True)
for _ in range(10_000):
    producer.publish("order", b"x" * 2000)
time.sleep(60)
"""

with harness.create_cluster() as cluster:
    window_bytes = 64 << 20 if "--control" in sys.argv else 10_000
    command = [
        sys.executable,
        "-c",
        APPLICATION,
        cluster.get_path(0, "client.toml"),
        str(window_bytes),
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            time.sleep(0.5)
            process.terminate()
            harness.wait_until(
                lambda: process.poll() is not None,
                "VIOLATION: flush hangs on a healthy cluster",
                10,
            )
        finally:
            process.kill()
print("flush returned")
