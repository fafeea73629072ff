#!/usr/bin/env python3
"""Plots the completion latency in testbed reports (docs/design/performance.md). Needs matplotlib.

`load` draws one point per phase against its rate. `timeline` draws one point per second, above the
number of nodes that are not current. `nodes` and `loss` draw latency and cost, with one point per
report: its last phase at the highest rate. For `loss`, give each report as PERCENT=FILE.
"""

import argparse
import json
import math
import re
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


def list_phase_latencies(results: list[tuple[Record, int]]) -> dict[str, list[float]]:
    """`results` has pairs of a report and the index of one of its phases."""
    series = {
        f"Completion {name}": [
            get_latency_ms(report["phases"][index], f"completion_{name}_ms")
            for report, index in results
        ]
        for name in ("p99", "p50")
    }
    series["p99 of the median subscriber"] = [
        statistics.median(
            get_latency_ms(subscriber["phases"][index], "p99_ms")
            for subscriber in report["subscribers"]
        )
        for report, index in results
    ]
    return series


def draw_load(figure: Figure, report: Record) -> None:
    """Of several phases with the same rate, uses the last: the others are its warm-up."""
    phases = report["phases"]
    index_by_rate = {phase["rate_per_second"]: index for index, phase in enumerate(phases)}
    rates = sorted(index_by_rate)
    series = list_phase_latencies([(report, index_by_rate[rate]) for rate in rates])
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


def find_result_index(report: Record) -> int:
    phases = report["phases"]
    return max(range(len(phases)), key=lambda index: (phases[index]["rate_per_second"], index))


def draw_comparison(figure: Figure, reports: list[Record], labels: list[str], title: str) -> None:
    results = [(report, find_result_index(report)) for report in reports]
    phases = [report["phases"][index] for report, index in results]
    costs = {
        "Cores, median node": [phase["node_cores"]["median"] for phase in phases],
        "Signatures/s, median node": [phase["signatures_per_second"]["median"] for phase in phases],
        "Peak memory, MiB": [report["max_node_rss_bytes"] / 2**20 for report in reports],
        "Across regions, x payload": [
            report["cross_region_bytes_per_payload_byte"] or math.nan for report in reports
        ],
    }
    names, x_values = list(costs), [float(index) for index in range(len(reports))]
    axes_by_name = figure.subplot_mosaic(
        [["latency", *names[:2]], ["latency", *names[2:]]], sharex=True, width_ratios=(3, 2, 2)
    )
    draw_latencies(axes_by_name["latency"], x_values, list_phase_latencies(results), marker="o")
    axes_by_name["latency"].set_xticks(x_values, labels)
    for name, values in costs.items():
        axes_by_name[name].bar(x_values, values, color="gray")
        axes_by_name[name].set_title(name, fontsize="medium")
    figure.supxlabel(title, fontsize="medium")
    figure.set_figwidth(11)


def draw_nodes(figure: Figure, arguments: list[str]) -> None:
    reports = sorted(map(load_report, arguments), key=lambda report: report["node_count"])
    rates = [report["phases"][find_result_index(report)]["rate_per_second"] for report in reports]
    labels = [f"{it['node_count']:,}\n{rate:,}" for it, rate in zip(reports, rates, strict=True)]
    draw_comparison(figure, reports, labels, "Nodes, and messages/s")


def draw_loss(figure: Figure, arguments: list[str]) -> None:
    runs = []
    for argument in arguments:
        if not (match := re.fullmatch(r"(\d*\.?\d+)%?=(.+)", argument)):
            raise ValueError(f"report {argument} has no loss rate: write it like 0.1=report.json")
        runs.append((float(match[1]), match[2]))
    reports = [load_report(path) for _, path in sorted(runs)]
    labels = [f"{percent:g}%" for percent, _ in sorted(runs)]
    draw_comparison(figure, reports, labels, "Packet loss between regions")


def load_report(path: str) -> Record:
    try:
        report: Record = json.loads(Path(path).read_bytes())
    except (OSError, ValueError) as error:
        raise ValueError(f"cannot read report {path}: {error}") from error
    if not report.get("phases"):
        raise ValueError(f"report {path} has no phases: use a scenario with load.phases")
    return report


def main() -> None:
    plots = {"load": draw_load, "timeline": draw_timeline}
    comparisons = {"nodes": draw_nodes, "loss": draw_loss}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=[*plots, *comparisons])
    parser.add_argument("reports", nargs="+", help="the JSON reports of runs with load.phases")
    parser.add_argument("image", type=Path, help="the output file; its suffix selects the format")
    options = parser.parse_args()
    if options.plot in plots and len(options.reports) > 1:
        parser.error(f"{options.plot} takes one report, not {len(options.reports)}")
    figure = Figure(figsize=(8, 4), layout="constrained")
    try:
        if options.plot in plots:
            plots[options.plot](figure, load_report(options.reports[0]))
        else:
            comparisons[options.plot](figure, options.reports)
        figure.savefig(options.image)
    except ValueError as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
