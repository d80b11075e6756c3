"""The chart and the autoscaler's script, against a real control plane. No container runs here."""

import contextlib
import os
import re
import secrets
import unittest

from control_plane import CHART, PATIENCE_S, ControlPlane, Json, Namespace, control_plane
from driver.processes import PROJECT, SQUALL, Ended, run
from driver.waiting import until

GROUP = PROJECT / "deploy" / "kubernetes" / "group.sh"
NODES = {"a1": "a", "a2": "a", "a3": "a", "b1": "b", "c1": "c"}

plane: ControlPlane


def setUpModule() -> None:
    global plane
    stack = contextlib.ExitStack()
    unittest.addModuleCleanup(stack.close)
    plane = stack.enter_context(control_plane())
    for name, zone in NODES.items():
        plane.add_node(name, zone)


def placed(space: Namespace, component: str, count: int) -> dict[str, Json]:
    def exactly_those() -> dict[str, Json] | None:
        pods = space.pods(component)
        all_placed = all("nodeName" in pod["spec"] for pod in pods.values())
        return pods if all_placed and len(pods) == count else None

    return until(exactly_those, PATIENCE_S, f"{count} pods of {component} have nodes")


class ChartTest(unittest.TestCase):
    def test_servers_are_restricted_pods_in_three_zones_that_leave_one_at_a_time(self) -> None:
        space = Namespace(plane, "zones", "restricted")
        plane.add_volumes(3)
        space.helm("install", {"groups": []}, "--no-hooks")
        servers = placed(space, "server", 3)
        self.assertCountEqual([NODES[it["spec"]["nodeName"]] for it in servers.values()], "abc")

        for pod in servers.values():
            space.set_status(pod, "Running", ready=True)
        until(lambda: space.try_to_evict("squall-server-0"), PATIENCE_S, "one may be evicted")
        self.assertFalse(space.try_to_evict("squall-server-1"))

        space.kubectl("delete", "pod", "squall-server-0", "--force", "--wait=false")
        successor = placed(space, "server", 3)["squall-server-0"]
        space.set_status(successor, "Running", ready=False)
        self.assertFalse(space.try_to_evict("squall-server-1"))
        space.set_status(successor, "Running", ready=True)
        until(lambda: space.try_to_evict("squall-server-1"), PATIENCE_S, "the next may go")

    def test_only_workers_that_confine_need_more_than_the_baseline(self) -> None:
        space = Namespace(plane, "rights")
        groups = [{"name": "plain", "confine": False, "replicas": 2}, {"name": "confining"}]
        values = {"workers": {"confine": True}, "groups": groups, "servers": {"storageClass": "no"}}
        space.helm("install", values, "--no-hooks")
        until(
            lambda: "violates PodSecurity" in space.kubectl("get", "events"),
            PATIENCE_S,
            "the confining pod is refused",
        )
        for pod in placed(space, "worker", 2).values():
            self.assertIn("--label=group=plain", pod["spec"]["containers"][0]["args"])

    def test_an_upgrade_cannot_rename_or_add_servers(self) -> None:
        space = Namespace(plane, "fixed")
        values = {"groups": [], "servers": {"storageClass": "no"}}
        space.helm("install", values, "--no-hooks")
        for change in ("servers.count=5", "clusterDomain=other.local"):
            refused = space.helm("upgrade", values, "--set", change, check=False)
            self.assertIn("cannot change", refused.stderr)

    def test_mistaken_values_are_refused_by_name(self) -> None:
        for change, words in {
            "servers.count=2": "count",
            "workers.confined=true": "confined",
            "groups[0].replicas=2": "name",
            "groups[0].name=a,groups[1].name=a": "Two groups are named a",
            "workers.resources.limits.cpu=null": "needs resources.limits.cpu",
        }.items():
            refused = run("helm", "template", CHART, "--set", change, env=plane.env, check=False)
            self.assertNotEqual(refused.returncode, 0, change)
            self.assertIn(words, refused.stderr)

    def test_the_chart_has_the_version_of_the_release(self) -> None:
        versions = re.findall(r"ersion: (\d\S+)", (CHART / "Chart.yaml").read_text())
        release = re.findall(r"<version>(.*?)<", (PROJECT / "pom.xml").read_text())[0]
        self.assertEqual(versions, [release, release])


class GroupTest(unittest.TestCase):
    """It calls with only the rights that the chart gives an autoscaler."""

    def install(self, cores: int = 1) -> None:
        self.space = Namespace(plane, f"group-{secrets.token_hex(4)}")
        resources = {"limits": {"cpu": cores, "memory": "1Gi"}}
        self.values = {"servers": {"storageClass": "no"}, "workers": {"resources": resources}}
        self.space.helm("install", self.values, "--no-hooks")
        self.env = plane.variables(self.space.token_of("squall-autoscaler"))
        until(lambda: self.attempt("size").returncode == 0, PATIENCE_S, "its role has come")

    def attempt(self, *arguments: object, check: bool = False) -> Ended:
        variables = self.env | {"NAMESPACE": self.space.name}
        return run(GROUP, "workers", *arguments, env=variables, check=check)

    def group(self, *arguments: object) -> list[str]:
        return sorted(self.attempt(*arguments, check=True).stdout.split())

    def grow(self, size: int) -> list[str]:
        self.group("grow", size)
        for pod in placed(self.space, "worker", size).values():
            self.space.set_status(pod, "Running", ready=True)
        ready = ("get", "deployment/squall-workers", "--output=jsonpath={.status.readyReplicas}")
        until(lambda: self.space.kubectl(*ready) == str(size), PATIENCE_S, "all count as ready")
        return self.group("list")

    def test_it_removes_the_pods_that_are_named_and_no_other(self) -> None:
        self.install()
        names = self.grow(8)
        self.assertEqual(len(names), 8)
        self.group("remove", *names[1:7:2], "one-that-has-gone")
        left = [names[i] for i in (0, 2, 4, 6, 7)]
        self.assertEqual(self.group("size"), ["5"])
        self.assertEqual(sorted(placed(self.space, "worker", 5)), left)
        self.assertEqual(self.group("list"), left)

        self.group("remove", *names[1:7:2])
        self.assertEqual(self.group("size"), ["5"])

    def test_a_lower_size_withdraws_the_pods_that_wait_for_room(self) -> None:
        # Of these, only three fit.
        plane.add_node("large", cores=300)
        self.addCleanup(plane.call, "DELETE", "nodes/large")
        self.install(cores=100)
        self.group("grow", 6)
        until(lambda: len(self.group("list")) == 3, PATIENCE_S, "three pods have come")
        names = self.group("list")
        self.assertEqual(self.group("size"), ["6"])
        self.group("grow", 3)
        self.assertEqual(sorted(placed(self.space, "worker", 3)), names)

    def test_an_upgrade_keeps_the_size_and_the_identity(self) -> None:
        self.install()
        self.group("grow", 3)
        identity = self.group("id")
        self.space.helm("upgrade", self.values, "--set", "servers.settings.lease=60s")
        self.assertEqual((self.group("size"), self.group("id")), (["3"], identity))

        self.env = plane.env
        self.group("destroy")
        self.assertIn("not found", self.attempt("size").stderr)
        self.space.helm("upgrade", self.values)
        self.assertNotEqual(self.group("id"), identity)


class MakeClusterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.space = Namespace(plane, f"make-{secrets.token_hex(4)}")

    def make(self, servers: int = 3) -> Ended:
        account = plane.folder / self.space.name
        account.mkdir(exist_ok=True)
        (account / "token").write_text(plane.token)
        (account / "ca.crt").write_bytes(plane.authority.read_bytes())
        variables = {
            **os.environ,
            "PATH": f"{SQUALL.parent}:{os.environ['PATH']}",
            "ACCOUNT": str(account),
            "KUBERNETES_SERVICE_HOST": "127.0.0.1",
            "KUBERNETES_SERVICE_PORT": str(plane.port),
            "RELEASE": "squall",
            "NAMESPACE": self.space.name,
            "SERVERS": str(servers),
            "CLUSTER_DOMAIN": "cluster.local",
        }
        script = GROUP.with_name("make-cluster.sh")
        return run(script, env=variables, check=False, within_s=PATIENCE_S)

    def admin_token(self) -> str:
        return str(self.space.call("GET", "secrets/squall-admin")["data"]["admin.token"])

    def test_it_begins_again_only_if_no_server_has_a_volume(self) -> None:
        self.assertEqual(self.make().stderr, "")
        first = self.admin_token()
        self.assertIn("does not have 5 servers", self.make(servers=5).stderr)
        # As if it had been cut short.
        self.space.call("DELETE", "secrets/squall-servers")
        self.assertEqual(self.make().stderr, "")
        second = self.admin_token()
        self.assertNotEqual(second, first)

        spec = {"accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "1Ti"}}}
        claim = {"metadata": {"name": "data-squall-server-2"}, "spec": spec}
        self.space.call("POST", "persistentvolumeclaims", claim)
        self.space.call("DELETE", "secrets/squall-servers")
        self.assertIn("is an earlier cluster's", self.make().stderr)
        self.assertEqual(self.admin_token(), second)

    def test_it_leaves_another_programs_secret_alone(self) -> None:
        secret = {"metadata": {"name": "squall-admin"}, "data": {"admin.token": "b3Vycw=="}}
        self.space.call("POST", "secrets", secret)
        self.assertIn("is not Squall's", self.make().stderr)
        self.assertEqual(self.admin_token(), "b3Vycw==")
