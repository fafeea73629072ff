"""Three firms install the Helm chart. The tests share their committee, and run in this order."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from commands import find_base_port
from control_plane import PORT_COUNT, ControlPlane
from kubelet import Kubelet

pytestmark = pytest.mark.skipif(
    not all(map(shutil.which, ["etcd", "helm", "kube-apiserver", "kube-controller-manager"])),
    reason="scripts/install-kubernetes needs micromamba",
)

CHART = str(Path(__file__).parents[2] / "deploy/helm/rivenhall")
NODE_IDS = {"alpha": [3, 1], "bravo": [0], "charlie": [2]}
POD_NAMES = {
    id: f"{firm}-{index}" for firm, ids in NODE_IDS.items() for index, id in enumerate(ids)
}
ADDRESSES = {name: f"127.0.0.{10 + id}" for id, name in POD_NAMES.items()}
# Only bravo has a consumer, and so only its node can fill up.
SETTINGS = dict.fromkeys(
    NODE_IDS, 'discard_unread_messages = true\nstorage.disk_budget = "1GiB"'
) | {"bravo": 'consumers = ["ledger"]\n[storage]\ndisk_budget = "32MiB"'}


class Deployment:
    def __init__(self, directory: Path, cleanup: ExitStack) -> None:
        self.directory = directory
        base_port = find_base_port(PORT_COUNT + 3)
        self.ports = {name: base_port + it for it, name in enumerate(["peer", "grpc", "http"])}
        self.api = ControlPlane(directory, base_port + 3, cleanup)
        self.kubelet = Kubelet(self.api, directory, ADDRESSES)
        cleanup.callback(self.kubelet.kill_processes)
        self.generate_firms()

    def run_command(self, arguments: str, input: str = "") -> str:
        command = ["rivenhall", *arguments.split()]
        options: dict[str, Any] = {"cwd": self.directory, "text": True, "stdout": subprocess.PIPE}
        return str(subprocess.run(command, input=input, check=True, **options).stdout)

    def generate_firms(self) -> None:
        for firm, ids in NODE_IDS.items():
            self.run_command(f"keygen firm --dir {firm} --name {firm}")
            for id in ids:
                address = ADDRESSES[POD_NAMES[id]]
                options = [f"--{name}-address {address}:{it}" for name, it in self.ports.items()]
                self.run_command(
                    f"keygen node --dir {firm} --id {id} --region r {' '.join(options)}"
                )
                for suffix in ("key", "tls"):
                    metadata = {"metadata": {"name": f"{firm}-node-{id}-{suffix}"}}
                    self.api.send_request(
                        "POST", "secrets", metadata | self.read_secret(id, suffix)
                    )
        limits = "min_disk_budget_bytes = 1048576\nrange_bytes = 262144\n"
        (self.directory / "limits.toml").write_text(limits)
        members = " ".join(f"{firm}/member.toml" for firm in NODE_IDS)
        for firm in NODE_IDS:
            output = f"--output {firm}/committee.toml"
            self.run_command(f"committee assemble --limits limits.toml {output} {members}")
            permissions = "--admin --publish > --subscribe > --consumer ledger"
            self.run_command(f"client issue --dir {firm} app {permissions}")

    def read_secret(self, id: int, suffix: str) -> dict[str, Any]:
        (directory,) = self.directory.glob(f"*/node-{id}")
        files = {
            "key": {"signing.key": "signing.key"},
            "tls": {"tls.crt": "node.crt", "tls.key": "node.key"},
        }[suffix]
        return {"stringData": {key: (directory / name).read_text() for key, name in files.items()}}

    def apply_chart(self, firm: str, **overrides: object) -> subprocess.CompletedProcess[str]:
        values = {
            "nodes": [{"id": id} for id in NODE_IDS[firm]],
            "ports": self.ports,
            "settings": SETTINGS[firm],
            "resources": {"limits": {"memory": "512Mi"}},
        }
        path = self.directory / firm / "values.json"
        path.write_text(json.dumps(values | overrides))
        keys = [it for it in ("committee", "clients") if it not in overrides]
        files = [f"--set-file={it}={path.parent}/{it}.toml" for it in keys]
        return self.api.run_helm("upgrade", "--install", firm, CHART, f"--values={path}", *files)

    def install_chart(self, firm: str, **overrides: object) -> None:
        result = self.apply_chart(firm, **overrides)
        assert (result.returncode, result.stderr) == (0, "")

    def run_client(self, firm: str, arguments: str, input: str = "", name: str = "app") -> str:
        return self.run_command(f"{arguments} --profile {firm}/client-{name}/client.toml", input)

    def get_status(self, firm: str) -> Any:
        return json.loads(self.run_client(firm, "status --json"))

    def get_uids(self) -> dict[str, str]:
        return {name: pod.uid for name, pod in self.kubelet.pods.items()}

    def wait_until_ready(self, replaced_uids: tuple[str, ...] = ()) -> None:
        def are_ready() -> bool:
            pods = self.kubelet.pods.values()
            return sum(bool(it.is_ready) and it.uid not in replaced_uids for it in pods) == 4

        self.kubelet.wait_until(are_ready, "all pods are ready")

    def wait_until_unready(self, name: str, expected_reason: str) -> None:
        """Also waits until both of the pod's Services send connections to it."""
        kubelet, firm = self.kubelet, name.partition("-")[0]
        (id,) = (id for id, pod_name in POD_NAMES.items() if pod_name == name)

        def is_unready() -> bool:
            pod = kubelet.pods.get(name)
            return bool(
                pod
                and pod.is_ready is False
                and expected_reason in pod.run_probe("readinessProbe")[1]
                and name in kubelet.list_routed_pods(firm)
                and kubelet.list_routed_pods(f"{firm}-node-{id}") == {name}
            )

        kubelet.wait_until(is_unready, f"{name} is reachable, and reports {expected_reason!r}")


@pytest.fixture(scope="module")
def deployment(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Deployment]:
    with ExitStack() as cleanup:
        yield Deployment(tmp_path_factory.mktemp("kubernetes"), cleanup)


def test_first_start_waits_for_the_last_firm_with_live_and_reachable_pods(
    deployment: Deployment,
) -> None:
    for firm in ("alpha", "bravo"):
        deployment.install_chart(firm)
    for name in ("alpha-0", "alpha-1", "bravo-0"):
        deployment.wait_until_unready(name, "waiting for nodes [2]")
    deployment.install_chart("charlie")
    deployment.wait_until_ready()
    for firm in NODE_IDS:
        deployment.run_client(firm, "publish --subject order", "first")
    assert [it["recovery_count"] for it in deployment.get_status("bravo")["members"]] == [0] * 4


def test_replaced_volume_continues_its_chain_with_the_same_manifest(deployment: Deployment) -> None:
    uid = deployment.get_uids()["charlie-0"]
    deployment.api.send_request("DELETE", "persistentvolumeclaims/data-charlie-0")
    deployment.api.send_request("DELETE", "pods/charlie-0")
    deployment.wait_until_ready((uid,))
    receipt = json.loads(deployment.run_client("charlie", "publish --subject order", "second"))
    assert receipt["id"] == "2:2"
    members = deployment.get_status("bravo")["members"]
    assert [it["recovery_count"] for it in members] == [0, 0, 1, 0]
    assert not any(it["equivocating"] for it in members)


def test_arguments_apply_to_the_next_start_of_one_node(deployment: Deployment) -> None:
    uids = deployment.get_uids()
    deployment.install_chart("alpha", nodes=[{"id": 3, "arguments": ["--restored"]}, {"id": 1}])
    deployment.api.send_request("DELETE", "pods/alpha-0")
    deployment.wait_until_ready((uids["alpha-0"],))
    deployment.install_chart("alpha")
    assert [it["recovery_count"] for it in deployment.get_status("bravo")["members"]] == [
        0,
        0,
        1,
        1,
    ]
    assert deployment.get_uids()["alpha-1"] == uids["alpha-1"]


def test_renewed_certificate_and_new_client_need_no_restart(deployment: Deployment) -> None:
    uids = deployment.get_uids()
    deployment.run_command("client issue --dir bravo audit")
    deployment.install_chart("bravo")
    deployment.run_command("tls renew --dir bravo --config bravo/node-0/node.toml --validity 2days")
    assert "tls.certificate" not in str(deployment.get_status("bravo")["warnings"])
    secret = deployment.read_secret(0, "tls")
    deployment.api.send_request("PATCH", "secrets/bravo-node-0-tls", secret)
    deployment.kubelet.wait_until(
        lambda: "tls.certificate expires" in str(deployment.get_status("bravo")["warnings"]),
        "the node uses the renewed certificate",
    )
    deployment.run_client("bravo", "status", name="audit")
    assert deployment.get_uids() == uids


def test_changed_settings_restart_the_pods(deployment: Deployment) -> None:
    uids = deployment.get_uids()
    deployment.install_chart(
        "alpha", settings=SETTINGS["alpha"] + "\nnetwork.min_loss_per_mille = 1"
    )
    deployment.wait_until_ready((uids["alpha-0"], uids["alpha-1"]))


@pytest.mark.parametrize(
    ("values", "expected_error"),
    [
        ({"nodes": [{"id": 1}, {"id": 3}]}, "node 1 runs in pod alpha-1"),
        ({"nodes": [{"id": 3}, {"id": 3}]}, "id 3 twice"),
        ({"nodes": [{"id": 3, "arguments": ["init"]}]}, "--restored"),
        ({"settings": "consumers = ["}, "not TOML"),
        ({"replicas": 3}, "replicas"),
        ({"clients": ""}, "/clients"),
        ({"clients": '[app]\nserials = ["5'}, "clients is not TOML"),
        ({"committee": "alpha/committee.toml"}, "committee is not TOML"),
        ({"encryption": "alpha/encryption.toml"}, "encryption is not TOML"),
        ({"settings": 'storage.data_directory = "/data"'}, "storage.data_directory = /data"),
        ({"nodes": [{"id": 3, "settings": "node_id = 1"}]}, "node_id = 1"),
        ({"settings": 'listen.http = "127.0.0.1:7002"'}, "listen.http = 127.0.0.1:7002"),
        ({"ports": {"grpc": 7000}}, "ports.grpc and ports.peer are both 7000"),
        ({"image": {"repository": ""}}, "/image/repository"),
        ({"resources": {"limits": {"memory": "2e9"}}}, "2e9"),
        ({"storage": {"size": "100GiB"}}, "100GiB"),
    ],
)
def test_invalid_values_are_refused(
    deployment: Deployment, values: dict[str, object], expected_error: str
) -> None:
    config_maps = deployment.api.list_resources("configmaps")
    result = deployment.apply_chart("alpha", **values)
    assert result.returncode != 0 and expected_error in result.stderr
    assert deployment.api.list_resources("configmaps") == config_maps


def test_full_node_stays_reachable_for_the_consumer_that_drains_it(deployment: Deployment) -> None:
    uids = deployment.get_uids()
    message_count = 4 + 2 * 400
    for firm in ("alpha", "charlie"):
        deployment.run_client(firm, "publish --subject order --lines", f"{'x' * 50_000}\n" * 400)
    deployment.wait_until_unready("bravo-0", "full")
    messages = deployment.run_client(
        "bravo", f"subscribe --consumer ledger --count {message_count}"
    )
    assert len({json.loads(line)["id"] for line in messages.splitlines()}) == message_count
    deployment.wait_until_ready()
    assert deployment.get_uids() == uids
