"""Drives the dashboard of a real cluster in Chromium: healthy, degraded and unreachable.

It needs `chromium` in PATH and tests/promises in PYTHONPATH.
"""

import argparse
import itertools
import os
import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from commands import HANG_TIMEOUT_S, find_base_port
from playwright.sync_api import Page, Route, expect, sync_playwright

REGIONS = ["virginia", "oregon", "sao-paulo", "dublin", "frankfurt", "mumbai", "singapore", "tokyo"]
MARKUP = '"><img/src=x>'


@dataclass
class Deployment:
    binary: Path
    directory: Path
    url: str
    node_pids: list[int]

    def publish_lines(self, line_count: int) -> None:
        profile = f"--profile={self.directory}/node-0/client.toml"
        command = [str(self.binary), "publish", profile, "--subject=test", "--lines"]
        subprocess.run(
            [*command, f"--timeout={HANG_TIMEOUT_S}s"],
            input=b"order\n" * line_count,
            stdout=subprocess.DEVNULL,
            check=True,
        )


@contextmanager
def start_deployment(binary: Path, node_count: int) -> Iterator[Deployment]:
    with tempfile.TemporaryDirectory() as name:
        directory, base_port = Path(name), find_base_port(3 * node_count)
        command = [str(binary), "dev", f"--dir={name}", f"--nodes={node_count}"]
        command += ["--nodes-per-firm=2", f"--base-port={base_port}"]
        subprocess.run([*command, "--generate-only"], stdout=subprocess.DEVNULL, check=True)
        committee, regions = directory / "committee.toml", itertools.cycle(REGIONS)
        committee.write_text(
            re.sub('"local"', lambda _: f'"{next(regions)}"', committee.read_text())
        )
        config = directory / "node-0/node.toml"
        config.write_text(config.read_text().replace("consumers = []", 'consumers = ["ledger"]'))
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dev:
            try:
                assert dev.stdout is not None
                pid_index = dev.stdout.readline().split().index("PID")
                pids = [int(dev.stdout.readline().split()[pid_index]) for _ in range(node_count)]
                assert any(line.startswith("ready") for line in dev.stdout)
                yield Deployment(binary, directory, f"http://127.0.0.1:{base_port + 2}/", pids)
            finally:
                dev.terminate()


def check_healthy(page: Page, deployment: Deployment) -> None:
    node_count = len(deployment.node_pids)
    deployment.publish_lines(1200)
    expect(page.locator("#tiles")).to_contain_text("1,200 messages in total")
    expect(page.locator("#retention")).to_contain_text("1,200 messages behind")
    for field in ["delivered_per_s", "receipt_p99_ms", "commit_p99_ms"]:
        expect(page.locator(f"#{field}")).to_have_attribute("d", re.compile(r"^[-MLh\d. ]+$"))
    expect(page.locator("#regions h3")).to_have_count(min(node_count, len(REGIONS)))
    expect(page.locator(".member.good")).to_have_count(node_count)
    expect(page.locator("#state")).to_have_text("Healthy")


def check_degraded(page: Page, deployment: Deployment) -> None:
    os.kill(deployment.node_pids[3], signal.SIGKILL)
    deployment.publish_lines(400)
    expect(page.locator("#member-3")).to_contain_text("offline")
    expect(page.locator("#stalls")).to_contain_text("Node 3 · firm-1Lags by")
    expect(page.locator("#state")).to_have_text("Degraded")
    page.click("#member-3")
    expect(page.locator("#member-details")).to_contain_text("disconnected")


def check_names_and_evidence(page: Page, _: Deployment) -> None:
    """Adds what an honest cluster does not produce to the node's response, on a narrow screen."""

    def edit_response(route: Route) -> None:
        data = route.fetch().json()
        blocker = {"height": 7, "duration_s": 9, "waiting_for": MARKUP}
        fields = {"firm": MARKUP, "region": MARKUP, "equivocating": True, "blocker": blocker}
        data["status"]["members"][1].update(fields)
        data["consumers"][0]["name"] = MARKUP
        route.fulfill(json=data | {"conditions": [MARKUP]})

    page.set_viewport_size({"width": 400, "height": 800})
    page.route("**/dashboard.json", edit_response)
    for section in ["conditions", "regions", "stalls", "retention", "evidence"]:
        expect(page.locator(f"#{section}")).to_contain_text(MARKUP)
    expect(page.locator("#member-1")).to_contain_text("equivocated")
    assert page.locator("img").count() == 0
    assert page.evaluate("document.documentElement.scrollWidth") == 400
    page.unroute_all(behavior="wait")


def check_no_quorum(page: Page, deployment: Deployment) -> None:
    for pid in deployment.node_pids[1:3] + deployment.node_pids[4:]:
        os.kill(pid, signal.SIGKILL)
    expect(page.locator("#state")).to_have_text("Not ready")
    expect(page.locator("#conditions")).to_contain_text("no quorum")


def check_unreachable(page: Page, deployment: Deployment) -> None:
    os.kill(deployment.node_pids[0], signal.SIGKILL)
    expect(page.locator("#state")).to_have_text("Node unreachable")


def check_page(page: Page, deployment: Deployment, screenshot_directory: Path) -> None:
    errors: list[str] = []
    urls: list[str] = []
    page.on("pageerror", lambda error: errors.append(error.message))
    page.on("request", lambda request: urls.append(request.url))
    page.goto(deployment.url)
    checks = [check_healthy, check_degraded, check_names_and_evidence, check_no_quorum]
    for check in [*checks, check_unreachable]:
        page.set_viewport_size({"width": 1280, "height": 720})
        check(page, deployment)
        name = f"{len(deployment.node_pids)}-{check.__name__.removeprefix('check_')}.png"
        page.screenshot(path=screenshot_directory / name, full_page=True)
    assert not errors, errors
    assert all(url.startswith(deployment.url) for url in urls), urls


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--nodes", type=int, nargs="+", default=[4, 64])
    parser.add_argument("--screenshot-directory", type=Path, required=True)
    arguments = parser.parse_args()
    expect.set_options(timeout=HANG_TIMEOUT_S * 1000)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        for node_count in arguments.nodes:
            with (
                start_deployment(arguments.binary, node_count) as deployment,
                browser.new_page(color_scheme="dark") as page,
            ):
                check_page(page, deployment, arguments.screenshot_directory)
            print(f"the dashboard works at {node_count} nodes")


if __name__ == "__main__":
    main()
