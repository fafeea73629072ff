"""Drives the dashboard of a real cluster in Chromium, through the faults that an operator meets.

It needs `chromium` and `cc` in PATH, tests/promises in PYTHONPATH, and `rivenhall-testbed` beside
the binary.
"""

import argparse
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from commands import HANG_TIMEOUT_S
from deployment import OTHER_FIRM, REGIONS, Deployment, start_deployment
from playwright.sync_api import Page, Route, expect, sync_playwright

MARKUP = '"><img/src=x>'


def expect_condition(page: Page, description: str, remedy: str, firm: str) -> None:
    condition = page.locator("#conditions li", has_text=description)
    expect(condition.locator(".remedy")).to_contain_text(remedy)
    expect(condition.locator(".firms")).to_contain_text(firm)


def wait_for_refresh(page: Page) -> None:
    expect(page.locator("#updated")).not_to_have_text(page.inner_text("#updated"))


def check_healthy(page: Page, deployment: Deployment) -> None:
    deployment.publish_lines(1199)
    expect(page.locator("#tiles")).to_contain_text("1,200 messages in total")
    expect(page.locator("#retention")).to_contain_text("1,200 messages behind")
    for field in ["delivered_per_s", "receipt_p99_ms", "commit_p99_ms"]:
        expect(page.locator(f"#{field}")).to_have_attribute("d", re.compile(r"^[-MLh\d. ]+$"))
    expect(page.locator("#regions h3")).to_have_count(min(deployment.node_count, len(REGIONS)))
    expect(page.locator(".member.good")).to_have_count(deployment.node_count)
    expect(page.locator("#state")).to_have_text("Healthy")
    firm = page.locator("#member-2").get_by_text(OTHER_FIRM)
    assert firm.evaluate("it => it.scrollWidth <= it.clientWidth"), "the firm's name is cut"


def check_tiles_between_bursts(page: Page, deployment: Deployment) -> None:
    deployment.publish_lines(300)
    expect(page.locator("#tiles")).to_contain_text("1,500 messages in total")
    for _ in range(2):
        wait_for_refresh(page)
    for title in ["Delivered, last", "Receipt p99, last"]:
        value = page.locator("#tiles .card", has_text=title).locator(".value").inner_text()
        assert re.search("[1-9]", value), (title, value)


def check_click_during_refresh(page: Page, deployment: Deployment) -> None:
    page.hover("#member-1")
    page.mouse.down()

    def edit_response(route: Route) -> None:
        data = route.fetch().json()
        data["status"]["members"][1]["round_trip_us"] = 777_000
        route.fulfill(json=data)

    page.route("**/dashboard.json", edit_response)
    expect(page.locator("#member-1")).to_contain_text("777 ms")
    page.mouse.up()
    assert "Node 1" in page.inner_text("#member-details")
    page.unroute_all(behavior="wait")


def check_holders(page: Page, deployment: Deployment) -> None:
    expect(page.locator("#retention")).to_contain_text("consumer ledger of firm-0")
    deployment.publish_lines(1)
    for text in ["Held data", "Publishing stopsin about", "Never connectedaudit, ledger"]:
        expect(page.locator("#retention")).to_contain_text(text)


def check_abandoned_consumer(page: Page, deployment: Deployment) -> None:
    deployment.run_command("retention abandon --profile=node-0/client.toml --consumer=audit")
    rows = page.locator("#retention tr")
    expect(rows.filter(has_text=re.compile("Consumer audit"))).to_contain_text("Abandoned")
    expect(rows.filter(has_text=re.compile("Consumer ledger"))).not_to_contain_text("Abandoned")


def check_paused(page: Page, deployment: Deployment) -> None:
    deployment.processes[0].send_signal(signal.SIGSTOP)
    expect(page.locator("#state")).to_have_text("Node unreachable")
    expect_condition(page, "no new data", "systemctl status", "firm-0")
    expect(page.locator("#updated")).to_have_text(re.compile(r"Data from .* UTC, \d+ s old"))
    expect(page.locator("main")).to_have_css("opacity", "1")


def check_gap_in_plots(page: Page, deployment: Deployment) -> None:
    deployment.processes[0].send_signal(signal.SIGCONT)
    expect(page.locator("#delivered_per_s")).to_have_attribute("d", re.compile("M.*M.*L"))
    expect(page.locator("#state")).to_have_text("Healthy")


def check_stalled_disk(page: Page, deployment: Deployment) -> None:
    library, stall_file = deployment.directory / "stall_sync.so", deployment.directory / "stall"
    source = Path(__file__).parents[1] / "stall_sync.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    deployment.kill_node(0)
    deployment.start_node(0, LD_PRELOAD=str(library), STALL_SYNC_PATH=str(stall_file))
    is_ready = "() => fetch('readyz').then((response) => response.ok, () => false)"
    deadline = time.monotonic() + HANG_TIMEOUT_S
    while not page.evaluate(is_ready):
        assert time.monotonic() < deadline, f"node 0 is not ready after {HANG_TIMEOUT_S} s"
        time.sleep(0.1)
    stall_file.touch()
    # Only the first batch of a process waits for its sync (B12).
    # Node 0 accepts the message. After a failover, the sibling's handover would drop its batch.
    with suppress(subprocess.CalledProcessError):
        deployment.run_command("publish --profile=node-0/client.toml --subject=test --timeout=2s")
    expect_condition(page, "disk is stalled", "data volume", "firm-0")
    expect(page.locator("#stalls")).to_contain_text("this node's disk")
    expect(page.locator("#conditions li")).to_have_count(1)
    expect(page.locator("#member-0")).to_contain_text("disk stalled")
    expect(page.locator(".member", has_text="no ack")).to_have_count(0)
    expect(page.locator("#state")).to_have_text("Not ready")


def check_archive_failure(page: Page, deployment: Deployment) -> None:
    deployment.kill_node(0)
    archive = deployment.directory / "archive"
    archive.mkdir()
    with (deployment.directory / "node-0/node.toml").open("a") as config:
        config.write(f'\n[archive]\nurl = "file://{archive}"\nflush_interval = "1s"\n')
    deployment.start_node(0)
    deployment.publish_lines(1)
    expect(page.locator("#retention")).to_contain_text("Archive0 batches pending")
    archive.rename(deployment.directory / "unmounted")
    archive.touch()
    deployment.publish_lines(1)
    expect_condition(page, "the archive is failing", "archive.url", "firm-0")
    expect(page.locator("#state")).to_have_text("Degraded")


def check_certificate_expiry(page: Page, deployment: Deployment) -> None:
    deployment.run_command("tls renew --dir=firm-0 --config=node-0/node.toml --validity=2days")
    deployment.processes[0].send_signal(signal.SIGHUP)
    expect_condition(page, "tls.certificate expires", "rivenhall tls renew", "firm-0")


def check_equivocation(page: Page, deployment: Deployment) -> None:
    (deployment.directory / "node-3/liar.toml").write_text('behaviors.equivocate = "0s"')
    deployment.start_node(3, deployment.binary.with_name("rivenhall-testbed"))
    # The liar's message gets no receipt if neither of its versions reaches a quorum.
    for _ in range(int(HANG_TIMEOUT_S)):
        with suppress(subprocess.CalledProcessError):
            deployment.run_command("publish --profile=node-3/client.toml --subject=a --timeout=1s")
        wait_for_refresh(page)
        if "equivocated" in page.inner_text("#member-3"):
            break
    expect_condition(page, "node 3 signed two histories", "evidence export", OTHER_FIRM)
    expect(page.locator("#evidence")).to_contain_text("Signed two batches at one height")


def check_degraded(page: Page, deployment: Deployment) -> None:
    deployment.kill_node(3)
    deployment.publish_lines(400)
    expect(page.locator("#member-3")).to_contain_text("offline")
    expect(page.locator("#stalls")).to_contain_text(f"Node 3 · {OTHER_FIRM}Lags by")
    description = "one more failure" if deployment.node_count == 4 else "no connection to node 3"
    expect_condition(page, description, "start its nodes", OTHER_FIRM)
    expect(page.locator("#state")).to_have_text("Degraded")
    page.click("#member-3")
    expect(page.locator("#member-details")).to_contain_text("disconnected")


def check_names(page: Page, deployment: Deployment) -> None:
    """Adds names that are markup to the node's response, on a narrow screen."""

    def edit_response(route: Route) -> None:
        data = route.fetch().json()
        blocker = {"height": 7, "duration_s": 9, "waiting_for": MARKUP}
        fields = {"firm": MARKUP, "region": MARKUP, "equivocating": True, "blocker": blocker}
        data["status"]["members"][1].update(fields, role="learner")
        data["proposals"] = [{"digest": "0" * 64, "approved": False, "missing_firms": [MARKUP]}]
        data["consumers"][0]["name"] = MARKUP
        condition = {"description": MARKUP, "remedy": f"`{MARKUP}`", "firms": [MARKUP]}
        route.fulfill(json=data | {"conditions": [condition]})

    page.set_viewport_size({"width": 400, "height": 800})
    page.route("**/dashboard.json", edit_response)
    for section in ["conditions", "regions", "stalls", "retention", "evidence"]:
        expect(page.locator(f"#{section}")).to_contain_text(MARKUP)
    for text in ["Epoch0", f"LearnersNode 1 · {MARKUP}", f"Not approved by {MARKUP}"]:
        expect(page.locator("#governance")).to_contain_text(text)
    assert page.locator("img").count() == 0
    assert page.evaluate("document.documentElement.scrollWidth") == 400
    page.unroute_all(behavior="wait")


def check_no_quorum(page: Page, deployment: Deployment) -> None:
    max_faulty = (deployment.node_count - 1) // 3
    for node in deployment.processes.keys() & range(2, 3 + max_faulty):
        deployment.kill_node(node)
    expect(page.locator("#state")).to_have_text("Not ready")
    expect_condition(page, "no quorum", "start its nodes on their existing disks", OTHER_FIRM)
    symptom = re.compile("quorum|connection|failure stops|lag|blocked")
    expect(page.locator("#conditions strong", has_text=symptom)).to_have_count(1)


def check_unreachable(page: Page, deployment: Deployment) -> None:
    deployment.kill_node(0)
    expect(page.locator("#state")).to_have_text("Node unreachable")


def list_checks(node_count: int) -> list[Callable[[Page, Deployment], None]]:
    """Each check starts in the state that its predecessor leaves."""
    size_independent = [
        check_tiles_between_bursts,
        check_click_during_refresh,
        check_holders,
        check_abandoned_consumer,
        check_paused,
        check_gap_in_plots,
        check_stalled_disk,
        check_archive_failure,
        check_certificate_expiry,
    ]
    faults = [check_degraded]
    if node_count == 4:
        faults = [*size_independent, check_degraded, check_equivocation]
    return [check_healthy, *faults, check_names, check_no_quorum, check_unreachable]


def check_page(page: Page, deployment: Deployment, screenshot_directory: Path) -> None:
    errors: list[str] = []
    urls: list[str] = []
    page.on("pageerror", lambda error: errors.append(error.message))
    page.on("request", lambda request: urls.append(request.url))
    # This waits until the nodes have started.
    deployment.publish_lines(1)
    page.goto(deployment.url)
    for check in list_checks(deployment.node_count):
        page.set_viewport_size({"width": 1280, "height": 720})
        check(page, deployment)
        name = f"{deployment.node_count}-{check.__name__.removeprefix('check_')}.png"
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
