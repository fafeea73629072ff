"""Runs the forwarding recipes of docs/usage/cli.md as printed, with a broker that is down."""

import json
import os
import re
import subprocess
import time
from pathlib import Path

from rivenhall import Client
from rivenhall.testing import LocalCluster

PAGE = (Path(__file__).parents[2] / "docs/usage/cli.md").read_text()
[RECIPES] = re.findall(r"## Forwarding messages\n.*?```sh\n(.*?)```", PAGE, re.DOTALL)
EXEC_RECIPE, COMMIT_RECIPE = RECIPES.split("\n\n")
MESSAGE_COUNT = 1000
# Like the real one, it reads all lines before it finds that the broker is down.
KCAT = "#!/bin/sh\ncat > group && test ! -e broker-down && cat group >> topic\n"


def test_no_message_is_lost_while_the_broker_is_down(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    Path("kcat").write_text(KCAT)
    Path("kcat").chmod(0o755)
    with LocalCluster("cluster") as cluster:
        client = Client.connect(cluster.get_profile("firm-0"))
        with client.create_producer("orders") as producer:
            for _ in range(MESSAGE_COUNT):
                producer.publish("settlement.order", b"pay")
        Path("broker-down").touch()
        assert subprocess.run(["sh", "-c", EXEC_RECIPE], check=False).returncode == 1
        assert client.open_consumer("default").cursor.entries == []

        Path("broker-down").unlink()
        with subprocess.Popen(["sh", "-c", f"exec {EXEC_RECIPE}"]) as forwarder:
            while client.open_consumer("default").cursor != client.observed_cursor:
                assert forwarder.poll() is None
                time.sleep(0.05)
            forwarder.terminate()
            assert forwarder.wait() == 0
        lines = [json.loads(line) for line in Path("topic").read_text().splitlines()]
        assert [line["producer_sequence"] for line in lines] == [*range(1, MESSAGE_COUNT + 1)]

        receipt = client.create_producer().publish("settlement.order", b"").wait()
        cursor = client.get_message(receipt.id).cursor
        environment = {**os.environ, "CURSOR": str(cursor)}
        subprocess.run(["sh", "-c", COMMIT_RECIPE], check=True, env=environment)
        assert client.open_consumer("default").cursor == cursor
