#!/usr/bin/env python3
"""Splits the latency of a run into stages, along the path to each batch's last delivery.

It reads the logs of a testbed run that had one node on each host.
"""

import argparse
import json
import re
import statistics
import tomllib
from collections import defaultdict
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

LINE = re.compile(r"(\S+) TRACE stage: (\w+) chain=(\d+) height=(\d+) commit_us=(\d+)")


class Commit(NamedTuple):
    start_ms: float
    end_ms: float


# For one batch: by step, then by node.
Steps = dict[str, dict[int, Commit]]


def read_batches(directory: Path, clock_offsets_ms: list[float]) -> dict[tuple[int, int], Steps]:
    batches: dict[tuple[int, int], Steps] = defaultdict(lambda: defaultdict(dict))
    for path in directory.rglob("node-*/node.log"):
        node = int(path.parent.name.removeprefix("node-"))
        for time, step, chain, height, commit_us in LINE.findall(path.read_text()):
            end_ms = datetime.fromisoformat(time).timestamp() * 1e3 + clock_offsets_ms[node]
            commit = Commit(end_ms - int(commit_us) / 1e3, end_ms)
            batches[int(chain), int(height)][step][node] = commit
    return batches


def split_latency(
    sender: int, steps: Steps, quorum: int, get_delay_ms: Callable[[int, int], float]
) -> dict[str, float]:
    stored, acked, delivered = steps["stored"], steps["acked"], steps["delivered"]
    last = max(delivered, key=lambda node: delivered[node].end_ms)
    ackers = sorted(acked, key=lambda node: acked[node].end_ms + get_delay_ms(node, last))
    acker = ackers[quorum - 1]
    batch_ms, ack_ms = get_delay_ms(sender, acker), get_delay_ms(acker, last)
    return {
        "Propagation": batch_ms + ack_ms,
        "Sender's commit": stored[sender].end_ms - stored[sender].start_ms,
        "Relaying the batch": stored[acker].start_ms - stored[sender].end_ms - batch_ms,
        "Waiting for the ack": acked[acker].start_ms - stored[acker].start_ms,
        "Ack's commit": acked[acker].end_ms - acked[acker].start_ms,
        "Relaying acks, delivering": delivered[last].start_ms - acked[acker].end_ms - ack_ms,
        "Delivery's commit": delivered[last].end_ms - delivered[last].start_ms,
        "Total": delivered[last].end_ms - stored[sender].start_ms,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the run's JSON report")
    parser.add_argument("outputs", type=Path, help="the directory with all hosts' output")
    parser.add_argument("--regions", type=Path, default=Path("data/regions.toml"))
    parser.add_argument("--start-s", type=float, default=0)
    parser.add_argument("--end-s", type=float, default=float("inf"))
    arguments = parser.parse_args()

    report = json.loads(arguments.report.read_text())
    network = tomllib.loads(arguments.regions.read_text())
    regions = [network["regions"].index(node["region"]) for node in report["nodes"]]
    node_count = len(regions)
    quorum = (node_count + (node_count - 1) // 3) // 2 + 1

    def get_delay_ms(source: int, target: int) -> float:
        return float(network["round_trip_ms"][regions[source]][regions[target]]) / 2

    batches = read_batches(arguments.outputs, [host["clock_offset_ms"] for host in report["hosts"]])
    complete = [
        (steps["stored"][sender].start_ms, sender, steps)
        for (sender, _), steps in batches.items()
        if all(len(steps[step]) == node_count for step in ("stored", "acked", "delivered"))
    ]
    origin_ms = min(start_ms for start_ms, _, _ in complete)
    rows = [
        split_latency(sender, steps, quorum, get_delay_ms)
        for start_ms, sender, steps in complete
        if arguments.start_s <= (start_ms - origin_ms) / 1e3 < arguments.end_s
    ]
    print(f"| Stage ({len(rows)} batches) | Mean, ms | p50 | p99 |\n|---|---|---|---|")
    for stage in rows[0]:
        values = [row[stage] for row in rows]
        mean, percentiles = statistics.fmean(values), statistics.quantiles(values, n=100)
        print(f"| {stage} | {mean:.1f} | {percentiles[49]:.1f} | {percentiles[98]:.1f} |")


if __name__ == "__main__":
    main()
