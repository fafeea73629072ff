"""Runs the promise test on separate machines, with one process on each."""

import argparse
import json
import shutil
import signal
import sys
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import closing, suppress
from dataclasses import asdict, fields
from pathlib import Path

from commands import Commands, handle_termination
from plan import DEFAULT_BUDGET_BYTES, Clock, Plan
from recorder import Recorder
from report import check_outputs
from supervisor import Supervisor
from workload import Workload


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(dest="command", required=True)
    prepare = subparsers.add_parser("prepare", help="write the plan, keys and configuration")
    node = subparsers.add_parser("node", help="run one node and its faults until SIGTERM")
    record = subparsers.add_parser("record", help="run one recorder's clients")
    check = subparsers.add_parser("check", help="merge and check the collected outputs")
    for command in prepare, node, record, check:
        command.add_argument("directory", type=Path, help="the directory that `prepare` creates")
    for command in prepare, node, record:
        command.add_argument("--binary", type=Path, required=True, help="the rivenhall executable")
    for command in node, record, check:
        command.add_argument("--output-directory", type=Path, required=True)
    for command in node, record:
        command.add_argument("--index", type=int, required=True)
        command.add_argument("--start-time", type=float, required=True, help="in Unix seconds")
    node.add_argument("--data-directory", type=Path, required=True)
    add_option = prepare.add_argument
    add_option("--hosts", nargs="+", required=True, metavar="HOST[@REGION]", help="one per node")
    add_option("--seed", type=int, default=1)
    add_option("--duration-s", type=float, default=1200)
    add_option("--base-port", type=int, default=7000)
    add_option("--nodes-per-firm", type=int, default=2)
    add_option("--recorder-count", type=int, default=1)
    add_option("--disk-budget-mib", type=int, default=DEFAULT_BUDGET_BYTES >> 20)
    add_option("--time-scale", type=float, default=4, help="multiplies fault durations and gaps")
    add_option("--lying-firm", dest="has_lying_firm", action="store_true")
    add_option("--machine-faults", dest="has_machine_faults", action="store_true")
    add_option("--replaced-nodes", type=int, nargs="+", default=[], metavar="INDEX")
    return parser.parse_args()


def run_node(plan: Plan, options: argparse.Namespace) -> None:
    node = options.index
    # A power loss can leave the file system full, or this copy incomplete.
    (options.data_directory / f"node-{node}/filler").unlink(missing_ok=True)
    shutil.copytree(options.directory, options.data_directory, dirs_exist_ok=True)
    with (
        suppress(KeyboardInterrupt),
        ThreadPoolExecutor() as pool,
        closing(Commands(options.binary, options.data_directory)) as commands,
    ):
        supervisor = Supervisor(plan, node, commands, options.start_time, options.output_directory)
        tasks = [pool.submit(supervisor.run_node), pool.submit(supervisor.run_disk_losses)]
        for task in as_completed(tasks):
            task.result()


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, handle_termination)
    plan_path = options.directory / "plan.json"
    if options.command == "prepare":
        options.disk_budget_bytes = options.disk_budget_mib << 20
        plan = Plan(**{field.name: getattr(options, field.name) for field in fields(Plan)})
        plan.generate_configuration(options.binary, options.directory)
        plan_path.write_text(json.dumps(asdict(plan)))
        return 0
    plan = Plan(**json.loads(plan_path.read_text()))
    if options.command == "check":
        return check_outputs(plan, options.output_directory)
    count = len(plan.nodes) if options.command == "node" else plan.recorder_count
    if options.index not in range(count):
        sys.exit(f"--index is {options.index}, expected 0 to {count - 1}")
    options.output_directory.mkdir(parents=True, exist_ok=True)
    if options.command == "node":
        run_node(plan, options)
    else:
        commands = Commands(options.binary, options.directory)
        recorder = Recorder(plan, options.index, commands, Clock(options.start_time))
        Workload(recorder, clocks=[]).write_record(options.output_directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
