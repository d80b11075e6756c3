"""The image, run as the chart's pods, which a real control plane places, evicts and replaces."""

import base64
import contextlib
import csv
import io
import json
import os
import shutil
import tempfile
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from control_plane import PATIENCE_S, Json, Namespace, control_plane
from driver.network import Network
from driver.processes import SQUALL, Ended, run
from driver.waiting import eventually
from kubelet import Kubelet

SERVERS = [f"squall-server-{n}" for n in range(3)]
# With this, Java refuses to start if a start-up cache did not survive in the image.
CACHES = [{"name": "SQUALL_JAVA_OPTS", "value": "-XX:AOTMode=on"}]

# It counts its starts in a checkpoint that it saves only when warned, and ends when the test says.
JOB = """
starts=$(($(cat "$SQUALL_CHECKPOINT" 2>/dev/null || echo 0) + 1))
new=$SQUALL_CHECKPOINT.new
trap 'echo $starts >"$new"; mv "$new" "$SQUALL_CHECKPOINT"; exit' USR1
echo $$ >"$SQUALL_SAVER"
touch "/tmp/started-$1-$starts"
until [ -e /tmp/may-end ]; do sleep 0.2; done
echo "start $starts"
[ "$1" != 4 ]
"""


class PodsTest(unittest.TestCase):
    """The tests share one cluster, and each leaves it whole."""

    space: Namespace
    kubelet: Kubelet
    values: Json
    first_id = ""

    @classmethod
    def setUpClass(cls) -> None:
        Network.apart()
        stack = contextlib.ExitStack()
        cls.addClassCleanup(stack.close)
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        image = stack.enter_context(ThreadPoolExecutor()).submit(unpacked_image, folder)
        plane = stack.enter_context(control_plane())
        for zone in "abc":
            plane.add_node(zone, zone)
        plane.add_volumes(3)
        cls.space = Namespace(plane, "squall")
        cls.kubelet = Kubelet(cls.space, *image.result())
        stack.callback(cls.kubelet.stop)
        cls.values = {
            "servers": {"env": CACHES, "partitions": 3, "settings": {"lease": "5m"}},
            "workers": {
                "env": CACHES,
                "replicas": 2,
                "options": ["--slots=4"],
            },
        }
        installed = cls.space.helm("install", cls.values, check=False)
        assert installed.returncode == 0, installed.stderr + cls.kubelet.logs()

    def setUp(self) -> None:
        self.await_servers()

    def workers(self) -> list[str]:
        """Their names, once both have connected."""

        def connected() -> list[str]:
            logs = {pod.name: pod.log for pod in list(self.kubelet.pods.values())}
            return [it for it in self.space.pods("worker") if "Connected to" in logs.get(it, "")]

        self.until(lambda: len(connected()) == 2, "both workers have connected")
        return connected()

    def until(self, condition: Callable[[], object], what: str) -> None:
        if not eventually(condition, PATIENCE_S):
            self.fail(f"Not in time: {what}\n{self.kubelet.logs()}")

    def await_servers(self) -> None:
        def ready() -> int:
            ready = {"type": "Ready", "status": "True"}.items()
            statuses = (pod["status"] for pod in self.space.pods("server").values())
            return sum(ready <= it.items() for one in statuses for it in one.get("conditions", []))

        self.until(lambda: ready() == 3, "all servers are ready")

    def secrets(self) -> dict[str, Json]:
        found = self.space.call("GET", "secrets?labelSelector=squall/cluster=squall")["items"]
        return {secret["metadata"]["name"]: secret["data"] for secret in found}

    def squall(self, *arguments: object, check: bool = True) -> Ended:
        """The image's own command."""
        variables = {
            "SQUALL_SERVERS": ",".join(
                f"https://{name}.squall-server.squall.svc.cluster.local:7400" for name in SERVERS
            ),
            "SQUALL_TOKEN": base64.b64decode(
                self.secrets()["squall-admin"]["admin.token"]
            ).decode(),
            "SQUALL_JAVA_OPTS": f"-XX:AOTMode=on -Djdk.net.hosts.file={self.kubelet.hosts}",
            "HOME": str(self.space.plane.folder),
            "PATH": os.environ["PATH"],
        }
        command = self.kubelet.root / "opt/squall/bin/squall"
        return run(command, *arguments, env=variables, check=check, within_s=PATIENCE_S)

    def first_job(self) -> str:
        """The ID of a job that has passed. It runs once for all the tests."""
        if not self.first_id:
            script = "whoami; echo é | wc -m; ! cat /etc/squall/token/worker.token"
            submitted = self.squall("submit", "--wait", "--", "sh", "-c", script)
            PodsTest.first_id = submitted.stdout.split()[0]
        return self.first_id

    def evict(self, name: str) -> None:
        pod = self.kubelet.latest(name)
        self.until(lambda: self.space.try_to_evict(name), f"{name} may be evicted")
        containers = 1 + len(pod.record["spec"].get("initContainers", []))
        self.until(lambda: len(pod.exit_codes) == containers, f"{name} has ended")
        self.assertEqual(pod.exit_codes[-1], 0, pod.log)

    def test_a_campaign_ends_rightly_while_every_pod_is_evicted(self) -> None:
        tmp = self.kubelet.root / "tmp"
        rows = self.space.plane.folder / "rows.csv"
        rows.write_text("n\n1\n2\n3\n4\n")
        options = ("--each", rows, "--checkpoint-signal=USR1", "--save-time=5m")
        sweep = self.squall("submit", *options, "--", "sh", "-c", JOB, "sh", "{n}").stdout.strip()
        self.until(lambda: len(list(tmp.glob("started-*-1"))) == 4, "all jobs have started")

        workers = self.workers()
        for name in (SERVERS[0], workers[0], SERVERS[1], workers[1], SERVERS[2]):
            self.evict(name)
        self.until(lambda: len(list(tmp.glob("started-*-2"))) == 4, "all jobs have resumed")
        (tmp / "may-end").touch()

        self.assertEqual(self.squall("wait", sweep, check=False).returncode, 1)
        results = csv.DictReader(io.StringIO(self.squall("results", sweep, "--format=csv").stdout))
        by_row = {row["n"]: (row["state"], row["output"][:7] > "start 1") for row in results}
        passed = dict.fromkeys("123", ("succeeded", True))
        self.assertEqual(by_row, passed | {"4": ("failed", True)})

    def test_a_job_has_a_shell_and_no_token(self) -> None:
        said = self.squall("logs", self.first_job()).stdout
        refusal = "cat: /etc/squall/token/worker.token: Permission denied"
        self.assertEqual(said.splitlines(), ["squall-job", "2", refusal])

    def test_a_worker_that_has_left_stays_away_until_its_pod_goes(self) -> None:
        name = self.workers()[0]
        self.until(lambda: name in self.squall("fleet").stdout, "the fleet has it")
        self.squall("fleet", "drain", name, "--now")
        pod = self.kubelet.latest(name)
        self.until(lambda: "takes no more jobs" in pod.log, "the worker has left")
        self.assertEqual(pod.exit_codes, [])
        self.evict(name)

    def test_a_lost_volume_is_blank_and_founds_nothing_again(self) -> None:
        job = self.first_job()
        before = self.kubelet.latest(SERVERS[1])
        self.space.plane.add_volumes(1)
        self.space.kubectl("delete", "pvc", f"data-{SERVERS[1]}", "--wait=false")
        self.evict(SERVERS[1])
        self.await_servers()

        after = self.kubelet.latest(SERVERS[1])
        self.assertIn("This volume is blank", after.log)
        self.assertEqual([name for name in self.secrets() if "founder" in name], [])
        machines = {(pod.folder / "tmp/machine-id").read_text() for pod in (before, after)}
        self.assertEqual(len(machines), 2)
        self.assertIn("squall-job", self.squall("logs", job).stdout)

    def test_the_cluster_outlives_an_upgrade_and_its_release(self) -> None:
        job = self.first_job()
        secrets = self.secrets()
        machine = (self.kubelet.latest(SERVERS[0]).folder / "tmp/machine-id").read_text()
        self.space.helm("upgrade", self.values, "--set", "service.type=NodePort")
        self.space.uninstall()
        self.until(lambda: not self.space.pods("server"), "the servers have gone")
        self.space.helm("install", self.values)
        self.await_servers()

        self.assertEqual(self.secrets(), secrets)
        self.assertIn("squall-job", self.squall("logs", job).stdout)
        pod = self.kubelet.latest(SERVERS[0])
        self.assertEqual((pod.folder / "tmp/machine-id").read_text(), machine)


def unpacked_image(folder: Path) -> tuple[Path, Json]:
    """Returns its files and its configuration, as other programs read them."""
    archive = Path(os.environ.get("TESTED_IMAGE", folder / "squall.tar"))
    if not archive.exists():
        run(SQUALL, "package", "--image", archive, within_s=3 * PATIENCE_S)
    source, layout = f"oci-archive:{archive}", folder / "layout"
    run("skopeo", "--insecure-policy", "copy", source, f"oci:{layout}:it", within_s=PATIENCE_S)
    run("umoci", "raw", "unpack", "--image", f"{layout}:it", folder / "root", within_s=PATIENCE_S)
    config = json.loads(run("skopeo", "inspect", "--config", f"oci:{layout}:it").stdout)["config"]
    shutil.rmtree(layout)
    return folder / "root", config
