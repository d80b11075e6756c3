"""A real Kubernetes control plane on loopback, whose nodes exist only as records."""

import json
import os
import secrets
import ssl
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from driver.ports import free_ports
from driver.processes import PROJECT, Ended, Process, run
from driver.waiting import until

CHART = PROJECT / "deploy" / "helm"
ZONE = "topology.kubernetes.io/zone"
# Far beyond what anything takes, since a test ends as soon as its condition holds.
PATIENCE_S = 400

Json = Any


class ControlPlane:
    def __init__(self, folder: Path, port: int) -> None:
        self.folder = folder
        self.port = port
        self.authority = folder / "api.crt"
        self.token = secrets.token_hex()
        (folder / "tokens").write_text(f"{self.token},admin,admin,system:masters\n")
        run("openssl", "genrsa", "-out", folder / "accounts.key", 2048)
        run(
            *("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=api"),
            *("-addext", "subjectAltName=IP:127.0.0.1"),
            *("-keyout", folder / "api.key", "-out", self.authority),
        )
        trust = ssl.create_default_context(cafile=self.authority)
        self._opener = build_opener(ProxyHandler({}), HTTPSHandler(context=trust))
        self.env = self.variables(self.token)

    def variables(self, token: str) -> dict[str, str]:
        """For kubectl and helm to call with that token, and to read nothing of the user's."""
        server = {
            "server": f"https://127.0.0.1:{self.port}",
            "certificate-authority": str(self.authority),
        }
        config = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "test", "cluster": server}],
            "users": [{"name": "test", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        file = self.folder / f"config-{secrets.token_hex(4)}"
        file.write_text(json.dumps(config))
        return {"PATH": os.environ["PATH"], "HOME": str(self.folder), "KUBECONFIG": str(file)}

    def start(self, stack: ExitStack) -> None:
        etcd, peers = (f"http://127.0.0.1:{self.port + n}" for n in (1, 2))
        self._launch(
            stack,
            "etcd --data-dir=etcd"
            f" --listen-client-urls={etcd} --advertise-client-urls={etcd}"
            f" --listen-peer-urls={peers} --initial-advertise-peer-urls={peers}"
            f" --initial-cluster=default={peers}",
        )
        api = self._launch(
            stack,
            f"kube-apiserver --etcd-servers={etcd} --secure-port={self.port}"
            " --bind-address=127.0.0.1 --advertise-address=127.0.0.1"
            " --endpoint-reconciler-type=none --service-cluster-ip-range=10.96.0.0/16"
            " --tls-cert-file=api.crt --tls-private-key-file=api.key --token-auth-file=tokens"
            " --authorization-mode=RBAC --service-account-issuer=test"
            " --service-account-key-file=accounts.key"
            " --service-account-signing-key-file=accounts.key"
            " --disable-admission-plugins=TaintNodesByCondition",
        )

        def is_ready() -> bool:
            if not api.running:  # It gives up on an etcd that is slow to start.
                api.start()
            with suppress(OSError), self._opener.open(self._request("GET", "/readyz")):
                return True
            return False

        until(is_ready, PATIENCE_S, f"the API server is ready; see {api.log_path}")
        common = f"--kubeconfig={self.env['KUBECONFIG']} --leader-elect=false --secure-port=0"
        self._launch(stack, f"kube-scheduler {common}")
        self._launch(
            stack,
            f"kube-controller-manager {common} --root-ca-file=api.crt"
            " --flex-volume-plugin-dir=plugins --controllers=*,-nodelifecycle",
        )

    def _launch(self, stack: ExitStack, line: str) -> Process:
        words = line.split()
        process = Process(words, self.folder / f"{words[0]}.log", env=self.env, cwd=self.folder)
        process.start()
        stack.callback(process.stop)
        return process

    def _request(self, method: str, path: str, body: Json = None) -> Request:
        kind = "merge-patch+json" if method == "PATCH" else "json"
        return Request(
            f"https://127.0.0.1:{self.port}{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.token}", "Content-Type": f"application/{kind}"},
            method=method,
        )

    def call(self, method: str, path: str, body: Json = None) -> Json:
        """`path` follows /api/v1/. Raises HTTPError, but outlasts a stall of etcd."""
        ends_s = time.monotonic() + PATIENCE_S
        while True:
            try:
                with self._opener.open(self._request(method, f"/api/v1/{path}", body)) as reply:
                    return json.load(reply)
            except HTTPError as error:
                if error.code < 500 or time.monotonic() > ends_s:
                    raise
            time.sleep(1)

    def add_node(self, name: str, zone: str = "", cores: int = 64) -> None:
        room = {"cpu": str(cores), "memory": "256Gi", "pods": "100"}
        labels = {"kubernetes.io/hostname": name} | ({ZONE: zone} if zone else {})
        status = {"capacity": room, "allocatable": room}
        self.call("POST", "nodes", {"metadata": {"name": name, "labels": labels}, "status": status})

    def add_volumes(self, count: int) -> None:
        """Any node may mount them."""
        for _ in range(count):
            folder = Path(tempfile.mkdtemp(prefix="volume-", dir=self.folder))
            spec = {
                "capacity": {"storage": "50Gi"},
                "accessModes": ["ReadWriteOnce"],
                "hostPath": {"path": str(folder)},
            }
            name = f"volume-{secrets.token_hex(4)}"
            self.call("POST", "persistentvolumes", {"metadata": {"name": name}, "spec": spec})


class Namespace:
    """One in which Kubernetes refuses pods beyond a Pod Security Standard."""

    def __init__(self, plane: ControlPlane, name: str, standard: str = "baseline") -> None:
        self.plane = plane
        self.name = name
        labels = {"pod-security.kubernetes.io/enforce": standard}
        plane.call("POST", "namespaces", {"metadata": {"name": name, "labels": labels}})

    def call(self, method: str, path: str, body: Json = None) -> Json:
        return self.plane.call(method, f"namespaces/{self.name}/{path}", body)

    def kubectl(self, *arguments: object) -> str:
        return self._run("kubectl", *arguments).stdout

    def helm(self, verb: str, values: Json, *options: str, check: bool = True) -> Ended:
        file = self.plane.folder / "values.json"
        file.write_text(json.dumps(values))
        limit = f"--timeout={PATIENCE_S}s"
        return self._run("helm", verb, "squall", CHART, "-f", file, limit, *options, check=check)

    def uninstall(self) -> None:
        self._run("helm", "uninstall", "squall")

    def _run(self, *command: object, check: bool = True) -> Ended:
        words = (*command, "--namespace", self.name)
        return run(*words, env=self.plane.env, check=check, within_s=2 * PATIENCE_S)

    def pods(self, component: str) -> dict[str, Json]:
        """By name, without those that are being deleted."""
        found = self.call("GET", f"pods?labelSelector=app.kubernetes.io/component={component}")
        return {
            pod["metadata"]["name"]: pod
            for pod in found["items"]
            if "deletionTimestamp" not in pod["metadata"]
        }

    def token_of(self, account: str) -> str:
        return str(self.call("POST", f"serviceaccounts/{account}/token", {})["status"]["token"])

    def set_status(self, pod: Json, phase: str, ready: bool = False) -> None:
        """As a kubelet does. A later pod of that name is left alone."""
        conditions = [{"type": "Ready", "status": str(ready)}]
        patch = {
            "metadata": {"uid": pod["metadata"]["uid"]},
            "status": {"phase": phase, "conditions": conditions},
        }
        with suppress(HTTPError):
            self.call("PATCH", f"pods/{pod['metadata']['name']}/status", patch)

    def try_to_evict(self, pod: str) -> bool:
        """Whether the disruption budget allowed it."""
        body = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}}
        try:
            self.call("POST", f"pods/{pod}/eviction", body)
        except HTTPError as error:
            if error.code != 429:
                raise
            return False
        return True


@contextmanager
def control_plane() -> Iterator[ControlPlane]:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        plane = ControlPlane(folder, stack.enter_context(free_ports()))
        plane.start(stack)
        yield plane
