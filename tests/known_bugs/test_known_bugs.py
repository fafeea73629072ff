"""Shows the open bugs of docs/usage/known-issues.md on real processes.

A script in `scripts` exits 1 while its bug exists, and 0 with `--control`, which leaves out the
trigger. Once a bug is fixed, test it in the crate that owns it, and delete its script. Some
other bugs have a `should_panic` test in a crate, which their journal entry names.
"""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

SCRIPT_PATHS = [
    path
    for path in sorted(Path(__file__).with_name("scripts").glob("*.py"))
    if path.stem != "harness" and not path.stem.endswith("_support")
]
# Apart from the ports of `LocalCluster` and of the Rust tests.
FIRST_PORT, PORTS_PER_WORKER = 2000, 1000
TIMEOUT_SECONDS = 280
RELEASE_VARIABLE = "RIVENHALL_RELEASED_BINARY_DIRECTORY"
# The others take many minutes together.
DEFAULT_NAMES = [
    "old_disk_forks_id",
]


class BugShownError(Exception):
    """The script has exited with status 1."""


# Not strict, because a bug that depends on timing does not show in every run.
@pytest.mark.xfail(raises=BugShownError, strict=False, reason="in docs/usage/known-issues.md")
@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_bug_is_fixed(path, tmp_path):
    if path.stem not in DEFAULT_NAMES and not os.environ.get("RIVENHALL_ALL_KNOWN_BUGS"):
        pytest.skip("set RIVENHALL_ALL_KNOWN_BUGS=1 to run it")
    if RELEASE_VARIABLE in path.read_text() and RELEASE_VARIABLE not in os.environ:
        pytest.skip(f"set {RELEASE_VARIABLE} to the directory with the binary of 7fc9b6a")
    first_port = FIRST_PORT + PORTS_PER_WORKER * int(
        os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:]
    )
    port_range = f"{first_port}-{first_port + PORTS_PER_WORKER - 1}"
    with (tmp_path / "output").open("w") as output:
        process = subprocess.Popen(
            [sys.executable, path],
            env=os.environ | {"RIVENHALL_PORT_RANGE": port_range},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        status = process.wait(TIMEOUT_SECONDS)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    text = (tmp_path / "output").read_text(errors="replace")
    assert status in (0, 1) and "Traceback" not in text, text
    if status == 1:
        raise BugShownError(text)
