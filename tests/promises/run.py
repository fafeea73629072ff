"""Records clients while nodes fail under load on this machine, and checks the record."""

import argparse
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

from commands import HANG_TIMEOUT_S, Commands, find_base_port, handle_termination
from plan import DEFAULT_BUDGET_BYTES, Clock, Plan
from recorder import Recorder
from report import check_outputs
from supervisor import Supervisor
from workload import Workload

NODE_COUNT = 7
SMALL_BUDGET_BYTES = 32 << 20


def record_run(plan: Plan, binary: Path, directory: Path, output_directory: Path) -> None:
    plan.generate_configuration(binary, directory)
    # Faults wait for a full disk, so that they coincide with deletion on a machine of any speed.
    start_time = time.time() + (5 * HANG_TIMEOUT_S if plan.has_small_disks else 1)
    with (
        ThreadPoolExecutor(max_workers=2 * NODE_COUNT) as pool,
        closing(Commands(binary, directory)) as commands,
    ):
        recorder = Recorder(plan, 0, Commands(binary, directory), Clock(start_time))
        tasks, clocks = [], [recorder.clock]
        for node in plan.nodes:
            supervisor = Supervisor(plan, node, commands, start_time, output_directory)
            tasks += [pool.submit(supervisor.run_node), pool.submit(supervisor.run_disk_losses)]
            clocks.append(supervisor.clock)
        Workload(recorder, clocks).write_record(output_directory)
        for task in tasks:
            if task.done():
                task.result()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="the rivenhall executable")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--small-disks", action="store_true", help="exceed the disk budget")
    parser.add_argument("--output-directory", type=Path, help="keep the records and node logs")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, handle_termination)
    plan = Plan(
        options.seed,
        options.duration_s,
        ["127.0.0.1"] * NODE_COUNT,
        find_base_port(3 * NODE_COUNT),
        disk_budget_bytes=SMALL_BUDGET_BYTES if options.small_disks else DEFAULT_BUDGET_BYTES,
    )
    with TemporaryDirectory(prefix="rivenhall-promises-") as directory:
        output_directory = options.output_directory or Path(directory, "output")
        output_directory.mkdir(parents=True)
        record_run(plan, options.binary, Path(directory, "cluster"), output_directory)
        return check_outputs(plan, output_directory)


if __name__ == "__main__":
    sys.exit(main())
