"""Run the builds of a TOML file together, and then its checks side by side on disjoint cores."""

import argparse
import os
import subprocess
import sys
import time
import tomllib
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
LOG_DIRECTORY = TARGET_DIRECTORY / "test-logs"
ALL_CORES = sorted(os.sched_getaffinity(0))
STARTED_AT = time.monotonic()


@dataclass(frozen=True)
class Step:
    name: str
    command: str
    # 0 reserves no core, and the step runs on all of them.
    core_count: int = 0


@dataclass(frozen=True)
class Result:
    step: Step
    reserved_cores: list[int]
    has_passed: bool
    start_s: float
    duration_s: float
    cpu_s: float

    def format_row(self) -> str:
        return (
            f"{self.step.name:22}{'passed' if self.has_passed else 'FAILED':8}"
            f"{len(self.reserved_cores) or 'all':>6}"
            f"{self.start_s:10.0f}{self.duration_s:10.0f}{self.cpu_s:10.0f}"
        )


def get_log_path(step: Step) -> Path:
    return LOG_DIRECTORY / f"{step.name}.log"


def run_step(step: Step, reserved_cores: list[int]) -> Result:
    search_path = f"{TARGET_DIRECTORY}/python/bin:{TARGET_DIRECTORY}/release:{os.environ['PATH']}"
    # This affects only the calling thread, whose child process inherits it.
    os.sched_setaffinity(0, reserved_cores or ALL_CORES)
    started_at = time.monotonic()
    with get_log_path(step).open("wb") as log:
        process = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", step.command],
            env=os.environ | {"PATH": search_path, "TARGET": str(TARGET_DIRECTORY)},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=subprocess.STDOUT,
        )
        _, status, usage = os.wait4(process.pid, 0)
    duration_s = time.monotonic() - started_at
    cpu_s = usage.ru_utime + usage.ru_stime
    return Result(step, reserved_cores, status == 0, started_at - STARTED_AT, duration_s, cpu_s)


def print_log(result: Result) -> None:
    print(f"\n==> {result.step.name} {'passed' if result.has_passed else 'FAILED'}")
    print(get_log_path(result.step).read_text(errors="replace"), end="", flush=True)


def run_steps(steps: list[Step]) -> list[Result]:
    """Start each step as soon as it fits the free cores. One that exceeds the machine runs alone."""
    pending_steps, free_cores = list(steps), list(ALL_CORES)
    running: set[Future[Result]] = set()
    results = []
    with ThreadPoolExecutor(max(1, len(steps))) as executor:
        while pending_steps or running:
            for step in list(pending_steps):
                core_count = min(step.core_count, len(ALL_CORES))
                if core_count <= len(free_cores):
                    print(f"==> {step.name} starts", flush=True)
                    running.add(executor.submit(run_step, step, free_cores[:core_count]))
                    del free_cores[:core_count]
                    pending_steps.remove(step)
            finished, running = wait(running, return_when=FIRST_COMPLETED)
            for result in (future.result() for future in finished):
                free_cores += result.reserved_cores
                results.append(result)
                if result.has_passed:
                    print_log(result)
                else:
                    print(
                        f"==> {result.step.name} FAILED; its output follows at the end", flush=True
                    )
    return results


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps_file", type=Path)
    parser.add_argument("checks", nargs="*", help="the checks to run (default: all)")
    arguments = parser.parse_args()
    tables = tomllib.loads(arguments.steps_file.read_text())
    if unknown_names := sorted(set(arguments.checks) - set(tables["checks"])):
        parser.error(f"unknown checks {unknown_names}; expected any of {list(tables['checks'])}")

    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    results = run_steps([Step(name, command) for name, command in tables["builds"].items()])
    if all(result.has_passed for result in results):
        names = arguments.checks or tables["checks"]
        results += run_steps([Step(name, **tables["checks"][name]) for name in names])

    failures = [result for result in results if not result.has_passed]
    for result in failures:
        print_log(result)
    print(f"\n{'step':30}{'cores':>6}{'start, s':>10}{'wall, s':>10}{'CPU, s':>10}")
    for result in sorted(results, key=lambda result: result.start_s):
        print(result.format_row())
    print(f"{time.monotonic() - STARTED_AT:.0f} s in total; the logs are in {LOG_DIRECTORY}")
    print(f"steps: {len(results) - len(failures)} passed, {len(failures)} failed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
