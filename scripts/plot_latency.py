#!/usr/bin/env python3
"""Plots the completion latency in a testbed report (docs/performance.md). Needs matplotlib.

`load` draws one point per phase against its rate. `timeline` draws one point per second, above the
number of nodes that are not current.
"""

import argparse
import json
import math
import statistics
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullLocator

Record = dict[str, Any]
INTEGER_FORMAT = "{x:,.0f}"


def get_latency_ms(record: Record, key: str) -> float:
    """A report has `null` for the latency of a message that never completed."""
    return math.inf if record[key] is None else float(record[key])


def draw_latencies(
    axes: Axes, x_values: list[float], series: dict[str, list[float]], marker: str
) -> None:
    for label, latencies_ms in series.items():
        axes.plot(x_values, latencies_ms, marker=marker, label=label)
        # matplotlib omits infinite values, so mark them at the top edge.
        points = zip(x_values, latencies_ms, strict=True)
        if infinite_x_values := [x for x, latency_ms in points if math.isinf(latency_ms)]:
            axes.plot(
                infinite_x_values,
                [0.98] * len(infinite_x_values),
                "x",
                transform=axes.get_xaxis_transform(),
                label=f"{label} is infinite",
            )
    axes.set_yscale("log", nonpositive="mask")
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 3, 5, 7)))
    axes.yaxis.set_minor_locator(NullLocator())
    axes.yaxis.set_major_formatter(INTEGER_FORMAT)
    axes.set_ylabel("Latency, ms")
    axes.grid(alpha=0.3)
    axes.legend()


def draw_load(figure: Figure, report: Record) -> None:
    """Of several phases with the same rate, uses the last: the others are its warm-up."""
    phases = report["phases"]
    index_by_rate = {phase["rate_per_second"]: index for index, phase in enumerate(phases)}
    rates = sorted(index_by_rate)
    indexes = [index_by_rate[rate] for rate in rates]
    series = {
        f"Completion {name}": [
            get_latency_ms(phases[index], f"completion_{name}_ms") for index in indexes
        ]
        for name in ("p99", "p50")
    }
    series["p99 of the median subscriber"] = [
        statistics.median(
            get_latency_ms(subscriber["phases"][index], "p99_ms")
            for subscriber in report["subscribers"]
        )
        for index in indexes
    ]
    axes = figure.subplots()
    draw_latencies(axes, rates, series, marker="o")
    axes.xaxis.set_major_formatter(INTEGER_FORMAT)
    axes.set_xlabel("Offered messages/s")
    axes.set_xlim(left=0)


def count_nodes(report: Record, time_s: float) -> tuple[int, int]:
    """Counts the nodes that are unreachable at `time_s`, and those that are catching up."""
    unreachable, not_current = set(), set()
    for downtime in report["downtimes"]:
        if downtime["start_seconds"] <= time_s:
            return_s, catch_up_s = downtime["return_seconds"], downtime["current_after_seconds"]
            if return_s is None or time_s < return_s:
                unreachable.add(downtime["node"])
            elif catch_up_s is None or time_s < return_s + catch_up_s:
                not_current.add(downtime["node"])
    return len(unreachable), len(not_current - unreachable)


def draw_timeline(figure: Figure, report: Record) -> None:
    windows = report["windows"]
    times_s = [window["start_ms"] / 1000 for window in windows]
    series = {
        f"Completion {name}": [
            get_latency_ms(window["completion"], f"{name}_ms") for window in windows
        ]
        for name in ("p99", "p50")
    }
    latency_axes, node_axes = figure.subplots(2, sharex=True, height_ratios=(3, 1))
    draw_latencies(latency_axes, times_s, series, marker="")
    node_axes.stackplot(
        times_s,
        *zip(*(count_nodes(report, time_s) for time_s in times_s), strict=True),
        labels=("Down or cut off", "Catching up"),
        colors=("dimgray", "lightgray"),
        step="post",
    )
    node_axes.set(xlabel="Send time, s", ylabel="Nodes", xlim=(0, times_s[-1]))
    node_axes.legend(loc="upper left")


def main() -> None:
    plots = {"load": draw_load, "timeline": draw_timeline}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("report", type=Path, help="the JSON report of a run with load.phases")
    parser.add_argument("image", type=Path, help="the output file; its suffix selects the format")
    options = parser.parse_args()
    report = json.loads(options.report.read_text())
    if not report["phases"]:
        parser.error(f"report {options.report} has no phases: use a scenario with load.phases")
    figure = Figure(figsize=(8, 4), layout="constrained")
    plots[options.plot](figure, report)
    figure.savefig(options.image)


if __name__ == "__main__":
    main()
