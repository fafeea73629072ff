"""A private Kubernetes control plane on loopback: etcd, the API server and three controllers."""

import json
import os
import secrets
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

Resource = dict[str, Any]

NAMESPACE = "rivenhall"
PORT_COUNT = 3
# Only a failing test waits this long.
TIMEOUT_S = 180
# It ignores the proxy settings of the environment.
NO_PROXY = urllib.request.ProxyHandler({})


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"timed out after {TIMEOUT_S} s: {description}"
        time.sleep(0.1)


class ControlPlane:
    def __init__(self, directory: Path, base_port: int, cleanup: ExitStack) -> None:
        self.directory, self.cleanup = directory, cleanup
        self.url = f"https://127.0.0.1:{base_port}"
        self.token = secrets.token_hex()
        self.kubeconfig = directory / "kubeconfig"
        self.processes: list[subprocess.Popen[bytes]] = []
        self.start_api_server(base_port)
        self.start_process(
            "kube-controller-manager",
            f"--kubeconfig={self.kubeconfig}",
            "--controllers=statefulset,endpointslice,serviceaccount",
            "--secure-port=0",
            "--leader-elect=false",
        )
        labels = {"pod-security.kubernetes.io/enforce": "restricted"}
        namespace = {"metadata": {"name": NAMESPACE, "labels": labels}}
        self.send_request("POST", "/api/v1/namespaces", namespace)
        wait_until(lambda: self.list_resources("serviceaccounts"), "the controllers start")

    def start_process(self, *command: str) -> None:
        with (self.directory / f"{command[0]}.log").open("wb") as log:
            process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
        self.processes.append(self.cleanup.enter_context(process))
        self.cleanup.callback(process.kill)

    def start_api_server(self, base_port: int) -> None:
        etcd_url, peer_url = (f"http://127.0.0.1:{base_port + offset}" for offset in (1, 2))
        self.start_process(
            "etcd",
            f"--listen-client-urls={etcd_url}",
            f"--advertise-client-urls={etcd_url}",
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
        )
        (self.directory / "tokens.csv").write_text(f"{self.token},test,test,system:masters\n")
        # The API server generates this key for its certificate before it reads it for tokens.
        key_path, certificate_path = (self.directory / f"apiserver.{it}" for it in ("key", "crt"))
        self.start_process(
            "kube-apiserver",
            f"--etcd-servers={etcd_url}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--secure-port={base_port}",
            f"--cert-dir={self.directory}",
            "--token-auth-file=tokens.csv",
            "--service-account-issuer=test",
            f"--service-account-key-file={key_path}",
            f"--service-account-signing-key-file={key_path}",
            "--service-cluster-ip-range=198.51.100.0/24",
            "--disable-admission-plugins=StorageObjectInUseProtection",
        )
        cluster = {"server": self.url, "certificate-authority": str(certificate_path)}
        kubeconfig = {
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": self.token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        self.kubeconfig.write_text(json.dumps(kubeconfig))

        def connect() -> bool:
            assert all(it.poll() is None for it in self.processes), f"see {self.directory}/*.log"
            with suppress(OSError):
                context = ssl.create_default_context(cafile=certificate_path)
                handler = urllib.request.HTTPSHandler(context=context)
                self.opener = urllib.request.build_opener(NO_PROXY, handler)
                return self.send_request("GET", "/readyz") == b"ok"
            return False

        wait_until(connect, "the API server starts")

    def send_request(self, method: str, path: str, body: Resource | None = None) -> bytes:
        """A relative `path` is in the core API of the namespace."""
        path = path if path.startswith("/") else f"/api/v1/namespaces/{NAMESPACE}/{path}"
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": f"application/{'merge-patch+' if method == 'PATCH' else ''}json",
        }
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, headers, method=method)
        with self.opener.open(request, timeout=TIMEOUT_S) as response:
            return bytes(response.read())

    def list_resources(self, path: str) -> dict[str, Resource]:
        items = json.loads(self.send_request("GET", path))["items"]
        return {item["metadata"]["name"]: item for item in items}

    def run_helm(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        # No HELM_* variable of the user may select another server.
        environment = {"PATH": os.environ["PATH"], "HOME": str(self.directory)}
        command = ["helm", f"--kubeconfig={self.kubeconfig}", f"--namespace={NAMESPACE}"]
        return subprocess.run(
            [*command, *arguments], env=environment, capture_output=True, text=True, check=False
        )
