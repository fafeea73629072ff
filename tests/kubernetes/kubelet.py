"""Runs the API server's pods as local processes, in place of a kubelet and a container engine.

Only two things in a pod's command and files are replaced: its mount paths, by directories, and the
address 0.0.0.0, by a loopback address of its own.
"""

import base64
import os
import subprocess
import tempfile
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from urllib.error import HTTPError

from control_plane import NO_PROXY, ControlPlane, Resource, wait_until

DISCOVERY_API = "/apis/discovery.k8s.io/v1"


class Pod:
    def __init__(self, resource: Resource, directory: Path, address: str) -> None:
        self.resource, self.address = resource, address
        self.name, self.uid = resource["metadata"]["name"], resource["metadata"]["uid"]
        (self.container,) = resource["spec"]["containers"]
        self.directory = directory
        self.volume_paths = {
            volume["name"]: directory / f"{self.uid}-{volume['name']}"
            for volume in resource["spec"]["volumes"]
        }
        self.projected_files: dict[str, dict[str, str]] = {}
        self.process: subprocess.Popen[bytes] | None = None
        self.is_started = False
        self.is_ready: bool | None = None

    def localize_text(self, text: str) -> str:
        for mount in self.container["volumeMounts"]:
            assert "subPath" not in mount
            text = text.replace(f"{mount['mountPath']}/", f"{self.volume_paths[mount['name']]}/")
        return text.replace("0.0.0.0:", f"{self.address}:")

    def project_files(self, volume_name: str, files: dict[str, str]) -> None:
        """Each file is a symbolic link through `..data`, which an update swaps atomically."""
        if self.projected_files.get(volume_name) == files:
            return
        self.projected_files[volume_name] = files
        path = self.volume_paths[volume_name]
        path.mkdir(exist_ok=True)
        version = Path(tempfile.mkdtemp(prefix="..", dir=path))
        for name, content in files.items():
            (version / name).touch(0o600)
            (version / name).write_text(self.localize_text(content))
            with suppress(FileExistsError):
                (path / name).symlink_to(f"..data/{name}")
        (path / "..data_tmp").symlink_to(version.name)
        (path / "..data_tmp").replace(path / "..data")

    def start_process(self) -> None:
        environment = {"PATH": os.environ["PATH"]}
        for variable in self.container["env"]:
            assert variable["valueFrom"]["fieldRef"]["fieldPath"] == "metadata.name"
            environment[variable["name"]] = self.name
        command = [self.localize_text(word) for word in self.container["command"]]
        with (self.directory / f"{self.name}.log").open("ab") as log:
            self.process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def run_probe(self, name: str) -> tuple[bool, str]:
        """Returns whether it has passed, and the response."""
        action = self.container[name]["httpGet"]
        (port,) = (it for it in self.container["ports"] if it["name"] == action["port"])
        url = f"http://{self.address}:{port['containerPort']}{action['path']}"
        try:
            with urllib.request.build_opener(NO_PROXY).open(url, timeout=60) as response:
                return True, response.read().decode()
        except HTTPError as error:
            return False, error.read().decode()
        except OSError as error:
            return False, str(error)


class Kubelet:
    """It restarts nothing: a process that exits or does not become live again fails the test."""

    def __init__(self, api: ControlPlane, directory: Path, addresses: dict[str, str]) -> None:
        self.api, self.directory, self.addresses = api, directory, addresses
        self.pods: dict[str, Pod] = {}

    def wait_until(self, condition: Callable[[], object], description: str) -> None:
        def synchronize_and_check() -> object:
            self.synchronize_pods()
            return condition()

        wait_until(synchronize_and_check, description)

    def synchronize_pods(self) -> None:
        resources = self.api.list_resources("pods")
        for name, pod in list(self.pods.items()):
            if name not in resources or resources[name]["metadata"]["uid"] != pod.uid:
                assert pod.process
                pod.process.terminate()
                assert pod.process.wait(pod.resource["spec"]["terminationGracePeriodSeconds"]) == 0
                del self.pods[name]
        kinds = ("configmaps", "secrets", "persistentvolumeclaims")
        sources = [self.api.list_resources(kind) for kind in kinds]
        for name, resource in resources.items():
            pod = self.pods.get(name) or Pod(resource, self.directory, self.addresses[name])
            if name not in self.pods and not self.mount_claims(pod, sources[2]):
                continue
            self.project_volumes(pod, *sources[:2])
            if name not in self.pods:
                pod.start_process()
                self.pods[name] = pod
            self.probe_pod(pod)

    def mount_claims(self, pod: Pod, claims: dict[str, Resource]) -> bool:
        for volume in pod.resource["spec"]["volumes"]:
            if source := volume.get("persistentVolumeClaim"):
                if source["claimName"] not in claims:
                    return False
                path = self.directory / claims[source["claimName"]]["metadata"]["uid"]
                (path / "lost+found").mkdir(parents=True, exist_ok=True)
                pod.volume_paths[volume["name"]] = path
        return True

    def project_volumes(
        self, pod: Pod, config_maps: dict[str, Resource], secrets: dict[str, Resource]
    ) -> None:
        for volume in pod.resource["spec"]["volumes"]:
            if "configMap" in volume:
                pod.project_files(volume["name"], config_maps[volume["configMap"]["name"]]["data"])
            elif "projected" in volume:
                files = {
                    name: base64.b64decode(content).decode()
                    for source in volume["projected"]["sources"]
                    for name, content in secrets[source["secret"]["name"]]["data"].items()
                }
                pod.project_files(volume["name"], files)

    def probe_pod(self, pod: Pod) -> None:
        assert pod.process and pod.process.poll() is None, f"see {self.directory}/{pod.name}.log"
        pod.is_started = pod.is_started or pod.run_probe("startupProbe")[0]
        if pod.is_started:
            # The port closes for a moment between the bootstrap and the first start.
            wait_until(lambda: pod.run_probe("livenessProbe")[0], f"{pod.name} is live")
        is_ready = pod.is_started and pod.run_probe("readinessProbe")[0]
        if is_ready != pod.is_ready:
            # An endpoint cannot be on loopback. Nothing connects to this documentation address.
            address = pod.address.replace("127.0.0.", "192.0.2.")
            status = {
                "phase": "Running",
                "podIPs": [{"ip": address}],
                "podIP": address,
                "conditions": [{"type": "Ready", "status": str(is_ready)}],
            }
            patch = {"metadata": {"uid": pod.uid}, "status": status}
            # The controller may have just deleted the pod.
            with suppress(HTTPError):
                self.api.send_request("PATCH", f"pods/{pod.name}/status", patch)
                pod.is_ready = is_ready

    def list_routed_pods(self, service: str) -> set[str]:
        """The pods to which `service` sends connections."""
        selector = f"labelSelector=kubernetes.io/service-name={service}"
        slices = self.api.list_resources(f"{DISCOVERY_API}/endpointslices?{selector}").values()
        endpoints = [endpoint for it in slices for endpoint in it["endpoints"] or []]
        return {it["targetRef"]["name"] for it in endpoints if it["conditions"]["ready"]}

    def kill_processes(self) -> None:
        for pod in self.pods.values():
            assert pod.process
            pod.process.kill()
            pod.process.wait()
