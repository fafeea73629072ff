"""Prints the critical path of each sender's messages, from the trace that variants.patch adds.

Usage: relay_latency --nodes N ... | critical_path.py N START_S REPORT_COUNT
"""

import sys
import tomllib
from bisect import bisect_left
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean
from typing import NamedTuple

REGIONS = tomllib.loads((Path(__file__).parents[2] / "data/regions.toml").read_text())
NODE_COUNT, START_MS, REPORT_COUNT = int(sys.argv[1]), float(sys.argv[2]) * 1000, int(sys.argv[3])
QUORUM = (NODE_COUNT + (NODE_COUNT - 1) // 3 + 2) // 2
NODES = range(NODE_COUNT)
# Later messages complete after the load has ended, with shorter intervals.
END_MARGIN_MS = 700


class Ack(NamedTuple):
    time_ms: float
    counter: int
    heights: tuple[list[int], list[int]]


class Sample(NamedTuple):
    latency_ms: float
    sender: int
    voter: int
    reporter: int
    stages_ms: list[float]


acks: defaultdict[int, list[Ack]] = defaultdict(list)
# By receiver and sender, each with a counter or a sequence.
ack_arrivals: defaultdict[tuple[int, int], list[tuple[int, float]]] = defaultdict(list)
confirmations: defaultdict[tuple[int, int], list[tuple[int, float]]] = defaultdict(list)
batch_arrivals: dict[tuple[int, ...], float] = {}
publish_times: dict[tuple[int, int], float] = {}
batches: list[tuple[float, int, list[int]]] = []


def get_region(node: int) -> int:
    return (node - 1) % len(REGIONS["regions"])


def get_delay_ms(source: int, target: int) -> float:
    round_trip_ms: int = REGIONS["round_trip_ms"][get_region(source)][get_region(target)]
    return 0 if source == target else round_trip_ms / 2


def read_event(kind: str, time_ms: float, node: int, fields: list[str]) -> None:
    if kind == "ack":
        tips, delivered = ([int(value) for value in field.split(",")] for field in fields[1:])
        acks[node].append(Ack(time_ms, int(fields[0]), (tips, delivered)))
        return
    values = [int(field) for field in fields]
    if kind in ("rack", "confirmed"):
        events = (ack_arrivals if kind == "rack" else confirmations)[node, values[0]]
        if not events or events[-1][0] < values[1]:
            events.append((values[1], time_ms))
    elif kind == "rbatch":
        batch_arrivals.setdefault((node, *values), time_ms)
    elif kind == "published":
        publish_times[node, values[0]] = time_ms
    elif kind == "sent":
        batches.append((time_ms, node, values))


def find_time(events: list[tuple[int, float]], value: int) -> float:
    index = bisect_left(events, (value, 0.0))
    return events[index][1] if index < len(events) else float("inf")


def list_arrivals(
    receiver: int, chain: int, height: int, *, is_report: bool
) -> list[tuple[float, int, float]]:
    """Returns the arrival time, the signer and the signing time of each first vote or report."""
    arrivals = []
    for signer in NODES:
        index = bisect_left(acks[signer], height, key=lambda it: it.heights[is_report][chain])
        ack = acks[signer][index]
        if signer != receiver:
            arrival_ms = find_time(ack_arrivals[receiver, signer], ack.counter)
            arrivals.append((arrival_ms, signer, ack.time_ms))
        elif not is_report:
            arrivals.append((ack.time_ms, signer, ack.time_ms))
    return sorted(arrivals)


def trace_batch(sent_ms: float, sender: int, height: int, first: int, count: int) -> list[Sample]:
    end_ms, last = max((find_time(confirmations[it, sender], first), it) for it in NODES)
    reports = list_arrivals(last, sender, height, is_report=True)
    report_arrival_ms, reporter, report_ms = reports[REPORT_COUNT - 2]
    votes = list_arrivals(reporter, sender, height, is_report=False)
    vote_arrival_ms, voter, vote_ms = votes[QUORUM - 1]
    stored_ms = batch_arrivals.get((voter, sender, height), sent_ms)
    hops = [(sender, voter), (voter, reporter), (reporter, last)]
    propagation_ms = sum(get_delay_ms(*hop) for hop in hops)
    transit_ms = stored_ms - sent_ms + vote_arrival_ms - vote_ms + report_arrival_ms - report_ms
    waits_ms = [vote_ms - stored_ms, report_ms - vote_arrival_ms, transit_ms - propagation_ms]
    stages_ms = [*waits_ms, end_ms - report_arrival_ms, propagation_ms]
    times_ms = [publish_times[sender, sequence] for sequence in range(first, first + count)]
    return [
        Sample(end_ms - time_ms, sender, voter, reporter, [sent_ms - time_ms, *stages_ms])
        for time_ms in times_ms
    ]


def print_row(name: str, samples: list[Sample]) -> None:
    latencies_ms = [samples[int(len(samples) * rank)].latency_ms for rank in (0.5, 0.99)]
    stages_ms = [mean(stage) for stage in zip(*(it.stages_ms for it in samples), strict=True)]
    names = []
    for nodes in ([it.voter for it in samples], [it.reporter for it in samples]):
        region, _ = Counter(map(get_region, nodes)).most_common(1)[0]
        names.append(REGIONS["regions"][region])
    print(f"{name:<10}", *(f"{value:7.0f}" for value in latencies_ms + stages_ms), *names)


def main() -> None:
    for line in sys.stdin:
        if line.startswith("T "):
            _, kind, time_us, node, *fields = line.split()
            read_event(kind, int(time_us) / 1000, int(node), fields)
    end_ms = max(publish_times.values()) - END_MARGIN_MS
    measured = [it for it in batches if START_MS <= it[0] <= end_ms and it[2][2] > 0]
    samples = sorted(it for time, node, batch in measured for it in trace_batch(time, node, *batch))
    print(
        "sender         p50     p99   batch    vote  report  relays  commit    wire voter reporter"
    )
    for region, name in enumerate(REGIONS["regions"]):
        print_row(name, [it for it in samples if get_region(it.sender) == region])
    print_row("all", samples)


if __name__ == "__main__":
    main()
