"""Stands in for the kubelets of one namespace, and runs its pods on the real image. It needs root.

A container has the command, variables, user, capabilities and mounts of its pod's spec, and its own
processes and host name. It has no limits and no seccomp profile. All share the test's network, in
which each pod has a new loopback address.
"""

import base64
import itertools
import os
import re
import shlex
import signal
import ssl
import threading
import time
from contextlib import suppress
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from urllib.error import HTTPError

from control_plane import Json, Namespace
from driver.processes import Process

LOOK_S = 0.3


class Kubelet:
    def __init__(self, space: Namespace, root: Path, image: Json) -> None:
        """`root` holds the image's files, and `image` is its configuration."""
        self.space = space
        self.root = root
        self.image = image
        self.hosts = space.plane.folder / "hosts"
        self.hosts.touch()
        self.pods: dict[str, Pod] = {}
        self._addresses = (f"127.1.0.{n}" for n in itertools.count(1))
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._watch)
        self._thread.start()

    def stop(self) -> None:
        self._stopped.set()
        self._thread.join()
        for pod in self.pods.values():
            pod.kill()

    def latest(self, name: str) -> "Pod":
        return [pod for pod in list(self.pods.values()) if pod.name == name][-1]

    def logs(self) -> str:
        return "\n".join(f"--- {pod.name}\n{pod.log[-2000:]}" for pod in list(self.pods.values()))

    def _watch(self) -> None:
        while not self._stopped.wait(LOOK_S):
            for record in self.space.call("GET", "pods")["items"]:
                uid = record["metadata"]["uid"]
                if uid not in self.pods and "nodeName" in record["spec"]:
                    self.pods[uid] = Pod(self, record, next(self._addresses))
                    self._publish_names()
                if uid in self.pods and "deletionTimestamp" in record["metadata"]:
                    self.pods[uid].deleted.set()

    def _publish_names(self) -> None:
        addresses = {
            f"{spec['hostname']}.{spec['subdomain']}.{self.space.name}.svc.cluster.local": address
            for spec, address in ((pod.record["spec"], pod.address) for pod in self.pods.values())
            if "subdomain" in spec
        }
        self.hosts.write_text("".join(f"{address} {name}\n" for name, address in addresses.items()))


class Pod:
    def __init__(self, kubelet: Kubelet, record: Json, address: str) -> None:
        self.record = record
        self.name: str = record["metadata"]["name"]
        self.address = address
        self.deleted = threading.Event()
        self.exit_codes: list[int | None] = []
        self.folder: Path = kubelet.space.plane.folder / record["metadata"]["uid"]
        self._kubelet = kubelet
        self._space = kubelet.space
        self._killed = False
        self.folder.mkdir()
        (self.folder / "log").touch()
        self._thread = threading.Thread(target=self._live)
        self._thread.start()

    @property
    def log(self) -> str:
        return (self.folder / "log").read_text(errors="replace")

    def kill(self) -> None:
        self._killed = True
        self.deleted.set()
        self._thread.join()

    def _live(self) -> None:
        """No container is started twice, so that a test sees a crash."""
        spec = self.record["spec"]
        volumes = {volume["name"]: self._volume(volume) for volume in spec["volumes"]}
        passed = all(self._run(it, volumes) == 0 for it in spec.get("initContainers", []))
        passed = passed and self._run(spec["containers"][0], volumes) == 0
        if spec["restartPolicy"] == "Never":
            self._space.set_status(self.record, "Succeeded" if passed else "Failed")
        else:
            self._space.set_status(self.record, "Running")
        self.deleted.wait()
        gone = {"gracePeriodSeconds": 0, "preconditions": {"uid": self.record["metadata"]["uid"]}}
        with suppress(HTTPError):
            if not self._killed:
                self._space.call("DELETE", f"pods/{self.name}", gone)

    def _volume(self, volume: Json) -> Path:
        folder: Path = self.folder / volume["name"]
        files: dict[str, bytes] = {}
        mode = 0o644
        if claim := volume.get("persistentVolumeClaim"):
            found = self._space.call("GET", f"persistentvolumeclaims/{claim['claimName']}")
            bound = self._space.plane.call(
                "GET", f"persistentvolumes/{found['spec']['volumeName']}"
            )
            folder = Path(bound["spec"]["hostPath"]["path"])
        elif secret := volume.get("secret"):
            data = self._space.call("GET", f"secrets/{secret['secretName']}")["data"]
            files = {name: base64.b64decode(text) for name, text in data.items()}
            mode = secret["defaultMode"]
        elif "projected" in volume:
            token = self._space.token_of(self.record["spec"]["serviceAccountName"])
            files = {"token": token.encode(), "ca.crt": self._space.plane.authority.read_bytes()}
        folder.mkdir(exist_ok=True)
        folder.chmod(0o777)
        for name, content in files.items():
            (folder / name).write_bytes(content)
            (folder / name).chmod(mode)
            os.chown(folder / name, 0, self.record["spec"]["securityContext"].get("fsGroup", 0))
        return folder

    def _run(self, container: Json, volumes: dict[str, Path]) -> int | None:
        script = self._script(container, volumes)
        command = ("unshare", "--mount", "--uts", "--pid", "--kill-child", "sh", "-ec", script)
        process = Process(command, self.folder / "log")
        process.start()
        status = None
        while process.running and not self.deleted.wait(LOOK_S):
            is_main = container in self.record["spec"]["containers"]
            now = ("Running" if is_main else "Pending", is_main and self._passes_probe(container))
            if now != status:
                status = now
                self._space.set_status(self.record, *now)
        self._terminate(process)
        self.exit_codes.append(process.stop())
        return self.exit_codes[-1]

    def _terminate(self, process: Process) -> None:
        """TERM goes to the container's first process alone."""
        with suppress(OSError):
            first = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()
            for pid in first.split():
                os.kill(int(pid), signal.SIGTERM)
        ends_s = time.monotonic() + self.record["spec"]["terminationGracePeriodSeconds"]
        while process.running and not self._killed and time.monotonic() < ends_s:
            time.sleep(0.1)

    def _passes_probe(self, container: Json) -> bool:
        if "readinessProbe" not in container:
            return True
        probe = container["readinessProbe"]["httpGet"]
        port = {it["name"]: it["containerPort"] for it in container["ports"]}[probe["port"]]
        unchecked = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        unchecked.check_hostname, unchecked.verify_mode = False, ssl.CERT_NONE
        connection = HTTPSConnection(self.address, port, context=unchecked, timeout=5)
        try:
            connection.request("GET", probe["path"])
            return connection.getresponse().status == 200
        except (OSError, HTTPException):
            return False
        finally:
            connection.close()

    def _variables(self, container: Json) -> dict[str, str]:
        return {
            **dict(entry.split("=", 1) for entry in self._kubelet.image["Env"]),
            "KUBERNETES_SERVICE_HOST": "127.0.0.1",
            "KUBERNETES_SERVICE_PORT": str(self._space.plane.port),
            "SQUALL_SERVER_LISTEN": f"{self.address}:7400",
            "SQUALL_SERVER_PEER_LISTEN": f"{self.address}:7401",
            **{it["name"]: it.get("value", self.name) for it in container["env"]},
        }

    def _script(self, container: Json, volumes: dict[str, Path]) -> str:
        root, rights = self._kubelet.root, container["securityContext"]
        mounts = [("/dev", "/dev"), ("/sys", "/sys"), (self._kubelet.hosts, "/etc/hosts")] + [
            (volumes[it["name"]] / it.get("subPath", ""), it["mountPath"])
            for it in container["volumeMounts"]
        ]
        steps: list[tuple[object, ...]] = [("hostname", self.name), ("mount", "-B", root, root)]
        for source, path in mounts:
            # The image's /var/run is a relative link, so this stays inside.
            target = Path(f"{root}{path}").resolve()
            target.mkdir(parents=True, exist_ok=True) if Path(source).is_dir() else target.touch()
            steps.append(("mount", "--rbind", source, target))
        steps += [("mount", "-t", "proc", "proc", root / "proc")]
        steps += [("mount", "-t", "tmpfs", "shm", root / "dev/shm")]
        if rights.get("readOnlyRootFilesystem"):
            steps.append(("mount", "-o", "remount,bind,ro", root))
        variables = self._variables(container)
        words = container.get("command", self._kubelet.image["Entrypoint"])
        words = [
            re.sub(r"\$\((\w+)\)", lambda it: variables[it[1]], word)
            for word in words + container.get("args", [])
        ]
        allowed = ["sys_chroot", "setuid", "setgid", *rights["capabilities"].get("add", [])]
        user = f"--userspec={rights['runAsUser']}:{rights['runAsGroup']}"
        steps.append(
            (
                *("exec", "setpriv", "--bounding-set=-all,+" + ",+".join(allowed).lower()),
                *("chroot", user, "--groups=", root),
                *("/usr/bin/env", "-i", "-C", container.get("workingDir", "/")),
                *(f"{name}={text}" for name, text in variables.items()),
                *words,
            )
        )
        return "\n".join(shlex.join(map(str, step)) for step in steps)
