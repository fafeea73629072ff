"""Removes one safety rule or one sync at a time, and checks that a test then fails.

All mutations go into one copy of the source, each behind a test of the environment variable
MUTANT. So one build serves them all, and the production source contains none. It needs only the
standard library and the crates that a build of the workspace has fetched.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "target" / "mutations"
RULES = tomllib.loads((Path(__file__).parent / "mutations.toml").read_text())["rules"]
SYNC_METHOD = r"\.(sync_(?:all|data|directory|entries|file))\(\)"
SYNC_FUNCTION = r"\b(f(?:data)?sync)\("
SYNC_CALL = re.compile(rf"(?:[\w:]+\(\w+\)\?|[\w.]+){SYNC_METHOD}|{SYNC_FUNCTION}\w+\)")
PRODUCT_SOURCE = re.compile(r"crates/(?!rivenhall-(?:fuzz|simulation|testbed)/)[\w-]+/src/")
# The test `seeds` makes Cargo build the simulator's executable.
BUILD_COMMAND = (
    "cargo test --no-run --quiet --locked --workspace --all-features --message-format json"
    " --lib --test protocol --test storage --test cli --test seeds"
    " --config profile.dev.debug=false --config build.incremental=false"
)
# Without incremental compilation, its files have other names than those of a plain `cargo check`.
# So it can share the workspace's target directory, where clippy has checked the dependencies.
CHECK_COMMAND = (
    "cargo check --quiet --locked --workspace --all-features --message-format json"
    " --config build.incremental=false"
)
# The cheapest that is likely to fail comes first. Each is an executable and its arguments.
SIMULATOR = "rivenhall-simulation --threads 1 --max-failures 1 --seeds 0..{seed_count}"
SYNC_DETECTORS = ["storage syncs::", "cli syncs::"]
RULE_DETECTORS = [
    "protocol ::{rule}_",
    "rivenhall_node ::{rule}_",
    "storage ::{rule}_ lookups:: subscriptions::",
    "protocol --skip encodings::",
    "storage archive::",
    SIMULATOR,
]


def guard_expression(name: str, original: str, replacement: str) -> str:
    condition = f'std::env::var("MUTANT").is_ok_and(|name| name == "{name}")'
    return f"(if {condition} {{ {replacement} }} else {{ {original} }})"


def mutate_rules(sources: dict[str, str]) -> list[str]:
    """Applies the table's edits to `sources`, and returns the mutants' names."""
    for name, edits in RULES.items():
        for relative_path, code, replacement in edits:
            path = f"crates/rivenhall-{relative_path}"
            before, original, after = re.split(r"<<|>>", code)
            match_count = sources.get(path, "").count(before + original + after)
            if match_count != 1:
                sys.exit(
                    f"mutant {name!r}: {path} has {match_count} matches of {code!r}; expected 1"
                )
            guarded = before + guard_expression(name, original, replacement) + after
            sources[path] = sources[path].replace(before + original + after, guarded)
    return list(RULES)


def mutate_syncs(sources: dict[str, str], path: str) -> list[str]:
    """Guards every sync call in the file at `path`, and returns the mutants' names."""
    names: list[str] = []
    module = Path(path.removesuffix("/mod.rs")).stem

    def guard_call(match: re.Match[str]) -> str:
        function = re.findall(r"fn (\w+)", match.string[: match.start()])[-1]
        name = f"{match[1] or match[2]} in {module}::{function}"
        earlier_count = sum(other.split(" #")[0] == name for other in names)
        names.append(f"{name} #{earlier_count + 1}" if earlier_count else name)
        return guard_expression(names[-1], match[0], "Ok(())")

    call_count = len(re.findall(f"{SYNC_METHOD}|{SYNC_FUNCTION}", sources[path]))
    sources[path] = SYNC_CALL.sub(guard_call, sources[path])
    if len(names) != call_count:
        sys.exit(f"{path} has {call_count} sync calls, of which SYNC_CALL matches {len(names)}")
    return names


def list_files() -> list[str]:
    command = "git ls-files --cached --others --exclude-standard"
    return subprocess.check_output(command.split(), cwd=ROOT, text=True).splitlines()


def mutate_sources() -> tuple[dict[str, str], list[str]]:
    """Returns the mutated content of each Rust file by its path, and the mutants' names."""
    sources = {path: (ROOT / path).read_text() for path in list_files() if path.endswith(".rs")}
    names = mutate_rules(sources)
    for path in sources:
        if PRODUCT_SOURCE.match(path):
            names += mutate_syncs(sources, path)
    return sources, names


def build_copy(sources: dict[str, str], cargo_command: str, target: Path) -> dict[str, str]:
    """Writes and compiles `sources`, and returns the path of each executable by its name."""
    for stale_path in set(COPY.glob("crates/**/*.rs")) - {COPY / path for path in sources}:
        stale_path.unlink()
    # Tests include documents and configuration files.
    for path in list_files():
        content = sources[path].encode() if path in sources else (ROOT / path).read_bytes()
        (COPY / path).parent.mkdir(parents=True, exist_ok=True)
        if not (COPY / path).exists() or (COPY / path).read_bytes() != content:
            (COPY / path).write_bytes(content)
    command = [*cargo_command.split(), "--target-dir", str(target)]
    build = subprocess.run(command, cwd=COPY, capture_output=True, text=True, check=False)
    messages = [json.loads(line) for line in build.stdout.splitlines()]
    if build.returncode != 0:
        diagnostics = (it["message"] for it in messages if "message" in it)
        errors = "".join(it["rendered"] for it in diagnostics if it["level"] == "error")
        sys.exit(f"the mutated copy in {COPY} does not compile:\n{errors}{build.stderr}")
    return {it["target"]["name"]: it["executable"] for it in messages if it.get("executable")}


def start_detector(mutant: str, *command: str) -> subprocess.Popen[str]:
    environment = os.environ | {"MUTANT": mutant, "RUST_TEST_THREADS": "1", "RUST_BACKTRACE": "0"}
    return subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


@cache
def check_control(*command: str) -> None:
    """A failure counts only if the same test or seed passes without the mutant."""
    process = start_detector("", *command)
    output, _ = process.communicate()
    if process.returncode != 0:
        sys.exit(f"{' '.join(command)} fails without a mutant:\n{output}")


def run_detector(mutant: str, executable: str, arguments: list[str], deadline: float) -> str | None:
    """Stops at the first test or seed that fails with `mutant`, and returns its name.

    Raises TimeoutError at `deadline`, which is a value of `time.monotonic`.
    """
    with start_detector(mutant, executable, *arguments) as process:
        assert process.stdout is not None
        timer = threading.Timer(deadline - time.monotonic(), process.kill)
        timer.daemon = True
        timer.start()
        line = ""
        for line in process.stdout:
            if failure := re.match(r"test (\S+) .*\.\.\. FAILED|seed (\d+) panicked", line):
                process.kill()
                test, seed = failure.groups()
                check_control(executable, *(["--exact", test] if test else ["--seeds", seed]))
                return test or f"seed {seed}"
    timer.cancel()
    if time.monotonic() >= deadline:
        raise TimeoutError(f"{Path(executable).name}: {line.strip()}")
    if process.returncode != 0:
        sys.exit(f"mutant {mutant!r}: {executable} exits with status {process.returncode}")
    return None


@dataclass
class Runner:
    executables: dict[str, str]
    seed_count: int
    timeout_s: float

    def find_failure(self, mutant: str) -> str | None:
        rule, deadline = mutant.split()[0].lower(), time.monotonic() + self.timeout_s
        for detector in SYNC_DETECTORS if "sync" in mutant else RULE_DETECTORS:
            name, *arguments = detector.format(rule=rule, seed_count=self.seed_count).split()
            if failure := run_detector(mutant, self.executables[name], arguments, deadline):
                return failure
        return None

    def detect_mutant(self, mutant: str) -> bool:
        """Prints what fails with `mutant`, and returns whether anything does."""
        try:
            failure = self.find_failure(mutant)
            verdict = failure or "SURVIVED"
        except TimeoutError as error:
            failure, verdict = None, f"SURVIVED until the timeout, in {error}"
        print(f"{mutant:50} {verdict}\n", end="", flush=True)
        return failure is not None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="run the mutants that match this")
    parser.add_argument("--check", action="store_true", help="only check that each edit applies")
    parser.add_argument("--compile", action="store_true", help="only check that they compile")
    parser.add_argument("--timeout-s", type=float, default=600, help="the most time per mutant")
    parser.add_argument("--seed-count", type=int, default=500, help="the most seeds per mutant")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="mutants run at once")
    arguments = parser.parse_args()

    sources, names = mutate_sources()
    names = [name for name in names if re.search(arguments.pattern, name)]
    if not names:
        sys.exit(f"no mutant matches the pattern {arguments.pattern!r}")
    if arguments.check:
        print(f"all {len(names)} mutants apply")
        return
    if arguments.compile:
        build_copy(sources, CHECK_COMMAND, ROOT / os.environ.get("CARGO_TARGET_DIR", "target"))
        print("all mutants compile")
        return
    executables = build_copy(sources, BUILD_COMMAND, COPY / "target")
    runner = Runner(executables, arguments.seed_count, arguments.timeout_s)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = zip(names, executor.map(runner.detect_mutant, names), strict=True)
        if survivors := [name for name, is_detected in results if not is_detected]:
            sys.exit(f"no test fails with the mutants {survivors}")
    print(f"all {len(names)} mutants are detected")


if __name__ == "__main__":
    main()
