"""What a server's settings, its marks and the operator's commands may not cost a cluster."""

import shutil

from driver.waiting import until

from faults.case import FaultTest
from faults.cluster import Cluster, address

JOB = {"command": ["true"]}


def await_problem(cluster: Cluster, server: str, text: str) -> None:
    def shown() -> bool:
        return text in str(cluster.call(server, "/v1/cluster").body.get("problems"))

    until(shown, 120, f"the status says {text}")


class RestartsTest(FaultTest):
    def test_a_server_with_another_number_of_partitions_exits_until_it_is_corrected(self) -> None:
        cluster = self.cluster("a", "--partitions", 4)
        [job] = cluster.submit(JOB)
        cluster.squall("cluster", "add", "--dir", cluster.home, f"--server=b={address('b')}")
        right = cluster.config("b").read_text()
        cluster.config("b").write_text(right.replace("partitions = 4", "partitions = 8"))

        ended = cluster.squall("server", "--config", cluster.config("b"), check=False)

        self.assertEqual(2, ended.returncode, ended)
        self.assertIn("partitions = 4", ended.stdout + ended.stderr)
        cluster.config("b").write_text(right)
        cluster.names += "b"
        cluster.start("b")
        cluster.await_health()
        self.assertEqual("queued", cluster.state(job))

    def test_hundreds_of_partitions_serve_soon_after_a_reboot(self) -> None:
        cluster = Cluster(self.host, "abc", "--partitions", 768)
        cluster.start("abc", env={"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))})
        cluster.await_health()
        cluster.submit(JOB)
        cluster.stop("abc")

        cluster.start("abc", env={"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))})

        sweep = {"key": "after", "indexes": "1-2000", "job": JOB}
        until(lambda: cluster.call("a", "/v1/sweeps", sweep).status == 200, 180, "a sweep is saved")

    def test_a_lost_server_is_added_again_at_once(self) -> None:
        cluster = self.cluster("abc")
        cluster.stop("bc")
        for name in "bc":
            await_problem(cluster, "a", f"remove {name} --lost")
            shutil.rmtree(cluster.home / name)
        for name in "bc":
            cluster.squall("cluster", "remove", name, "--lost", env=cluster.env(via="a"))
        cluster.names = "a"

        for name in "bc":
            cluster.add(name)

        cluster.await_health()
        self.assertEqual(3, len(cluster.ok("/v1/cluster", via="a")["servers"]))

    def test_a_cut_off_server_gets_no_running_one_declared_lost(self) -> None:
        cluster = self.cluster("abc")
        cluster.cut("a", "bc")
        await_problem(cluster, "a", "remove b --lost")

        refused = cluster.squall(
            "cluster", "remove", "b", "--lost", env=cluster.env(via="a"), check=False
        )

        self.assertIn("Server b is running", refused.stderr)
        for _ in range(6):
            self.assertNotIn("remove b --lost", cluster.squall("cluster", "status").stdout)

    def test_a_cut_off_server_does_not_vouch_that_a_lost_one_is_listed(self) -> None:
        cluster = self.cluster("abcde", "--replicas", 5)
        cluster.stop("e")
        shutil.rmtree(cluster.home / "e")
        cluster.cut("a", "bcd")
        await_problem(cluster, "b", "remove e --lost")
        cluster.ok("/v1/cluster/remove", {"name": "e", "lost": True}, via="b")
        add = ("cluster", "add", "--dir", cluster.home, f"--server=e={address('e')}")

        with cluster.hidden("bcd"):
            unsure = cluster.squall(*add, env=cluster.env(via="a"), check=False)

        self.assertEqual(3, unsure.returncode, unsure)
        self.assertIn("could not confirm", unsure.stderr)
        shutil.rmtree(cluster.home / "e")
        cluster.squall(*add, env=cluster.env(via="abcd"))
        cluster.heal()
        cluster.start("e")
        cluster.await_health()
        self.assertEqual(5, len(cluster.ok("/v1/cluster", via="b")["servers"]))

    def test_a_cut_off_server_does_not_vouch_that_one_it_never_heard_of_has_left(self) -> None:
        cluster = self.cluster("abc")
        cluster.cut("a", "bc")
        await_problem(cluster, "a", "Server b")
        add = ("cluster", "add", "--dir", cluster.home, f"--server=d={address('d')}")
        cluster.squall(*add, env=cluster.env(via="bc"))

        def listed(status: dict[str, list[dict[str, str]]]) -> list[str]:
            return [server["name"] for server in status["servers"]]

        self.assertNotIn("d", listed(cluster.ok("/v1/cluster", via="a")))
        self.assertEqual(503, cluster.call("a", "/v1/cluster?leaving=d").status)
        self.assertIn("d", listed(cluster.ok("/v1/cluster?leaving=d", via="b")))
        self.assertNotIn("e", listed(cluster.ok("/v1/cluster?leaving=e", via="b")))

    def test_a_new_clusters_folder_is_refused_on_top_of_an_old_ones(self) -> None:
        old = self.cluster("a")
        old.submit(JOB)
        old.stop("a")
        shutil.copytree(Cluster(self.host, "a").home / "a", old.home / "a", dirs_exist_ok=True)

        ended = old.squall("server", "--config", old.config("a"), check=False, within_s=60)

        self.assertEqual(2, ended.returncode, ended)
        self.assertIn("copied over an old one", ended.stdout + ended.stderr)

    def test_a_disk_whose_mark_lies_elsewhere_is_trusted_only_once_that_is_gone(self) -> None:
        cluster = Cluster(self.host, "abc")
        first, second = self.host.new_folder("memory"), self.host.new_folder("memory")
        cluster.start("abc", env={"RUNTIME_DIRECTORY": str(first)})
        cluster.await_health()
        cluster.stop("abc")
        cluster.names = "ab"
        cluster.start("ab", env={"RUNTIME_DIRECTORY": str(second)})
        for name in "ab":
            await_problem(cluster, "a", f"trust {name} --moved")

        refused = cluster.squall("cluster", "trust", "a", check=False)

        self.assertEqual(2, refused.returncode, refused)
        self.assertIn("--moved", refused.stderr)
        cluster.squall("cluster", "trust", "a", "--moved")
        cluster.stop("b")
        shutil.rmtree(first)
        cluster.start("b", env={"RUNTIME_DIRECTORY": str(second)})
        await_problem(cluster, "b", "trust b`")
        cluster.squall("cluster", "trust", "b")
        cluster.submit(JOB)
