"""Removes one safety rule or one sync at a time, and checks that a test then fails.

All mutations go into one copy of the source, each behind a test of the environment variable
MUTANT. So one build serves them all, and the production source contains none.
"""

import argparse
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "target" / "mutations"
TABLE = tomllib.loads((Path(__file__).parent / "mutations.toml").read_text())
SYNC_CALL = re.compile(r"[\w.]+\.sync_(?:data|entries)\(\)(?=\?|\n)")
TESTED_PACKAGES = ["--package", "rivenhall-protocol", "--package", "rivenhall-storage"]


def guard_expression(name: str, original: str, replacement: str) -> str:
    condition = f'std::env::var("MUTANT").is_ok_and(|name| name == "{name}")'
    return f"(if {condition} {{ {replacement} }} else {{ {original} }})"


def mutate_rules(sources: dict[str, str]) -> list[str]:
    """Applies the table's edits to `sources`, and returns the mutants' names."""
    for name, edits in TABLE["rules"].items():
        for relative_path, code, replacement in edits:
            path = f"crates/rivenhall-{relative_path}"
            before, original, after = re.split(r"<<|>>", code)
            match_count = sources[path].count(before + original + after)
            if match_count != 1:
                sys.exit(
                    f"mutant {name!r}: {path} has {match_count} matches of {code!r}; expected 1"
                )
            guarded = before + guard_expression(name, original, replacement) + after
            sources[path] = sources[path].replace(before + original + after, guarded)
    return list(TABLE["rules"])


def mutate_syncs(sources: dict[str, str]) -> list[str]:
    """Guards every sync call of the storage crate, and returns the mutants' names."""
    names: list[str] = []

    def guard_call(match: re.Match[str]) -> str:
        function = re.findall(r"fn (\w+)", match.string[: match.start()])[-1]
        name = f"{match[0].rsplit('.', 1)[1].removesuffix('()')} in {function}"
        earlier_count = sum(other.split(" #")[0] == name for other in names)
        names.append(f"{name} #{earlier_count + 1}" if earlier_count else name)
        return guard_expression(names[-1], match[0], "Ok(())")

    for path, source in sources.items():
        if path.startswith("crates/rivenhall-storage/src/") and "/file_system/" not in path:
            sources[path] = SYNC_CALL.sub(guard_call, source)
    return names


def build_copy() -> list[str]:
    """Writes and builds the mutated copy, and returns the mutants' names."""
    paths = subprocess.check_output(["git", "ls-files", "crates", "Cargo.*"], cwd=ROOT, text=True)
    sources = {path: (ROOT / path).read_text() for path in paths.splitlines()}
    names = mutate_rules(sources) + mutate_syncs(sources)
    for path, source in sources.items():
        (COPY / path).parent.mkdir(parents=True, exist_ok=True)
        if not (COPY / path).exists() or (COPY / path).read_text() != source:
            (COPY / path).write_text(source)
    command = ["cargo", "build", "--profile", "simulation", "--package", "rivenhall-simulation"]
    build = run_command(command, "")
    if build.returncode != 0:
        sys.exit(f"the mutated copy in {COPY} does not compile:\n{build.stderr}")
    return names


def run_command(command: list[str], mutant: str) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"MUTANT": mutant, "CARGO_TARGET_DIR": str(COPY / "target")}
    return subprocess.run(
        command, cwd=COPY, env=environment, capture_output=True, text=True, check=False
    )


def find_failure(mutant: str, seed_count: int, thread_count: int) -> str | None:
    """Describes the first seed, or else the first test, that fails with `mutant`."""
    arguments = f"--seeds 0..{seed_count} --threads {thread_count} --max-failures 1".split()
    simulation = run_command(["target/simulation/rivenhall-simulation", *arguments], mutant)
    if failure := re.search(
        r"^(seed \d+) panicked at \S+ (.{,90})", simulation.stdout, re.MULTILINE
    ):
        return f"{failure[1]}: {failure[2]}"
    tests = run_command(["cargo", "test", *TESTED_PACKAGES], mutant)
    failure = re.search(r"^(test \S+) \.\.\. FAILED", tests.stdout, re.MULTILINE)
    if failure is None and (simulation.returncode != 0 or tests.returncode != 0):
        sys.exit(f"mutant {mutant!r} has no result:\n{simulation.stderr}{tests.stderr}")
    return failure[1] if failure else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="run the mutants that match this")
    parser.add_argument("--seed-count", type=int, default=500, help="the most seeds per mutant")
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    arguments = parser.parse_args()

    names = [name for name in build_copy() if re.search(arguments.pattern, name)]
    if failure := find_failure("", arguments.seed_count, arguments.threads):
        sys.exit(f"the source fails without a mutant: {failure}")
    survivors = []
    for name in names:
        if reason := TABLE["redundant"].get(name):
            print(f"{name:48} redundant: {reason}", flush=True)
            continue
        failure = find_failure(name, arguments.seed_count, arguments.threads)
        print(f"{name:48} {failure or 'SURVIVED'}", flush=True)
        if failure is None:
            survivors.append(name)
    if survivors:
        sys.exit(f"no test fails with the mutants {survivors}")


if __name__ == "__main__":
    main()
