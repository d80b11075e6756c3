"""Blank machines become servers, and those that have left stay out."""

import secrets
import shutil
import signal
import sys
import time
from pathlib import Path

from driver.processes import PROJECT, SQUALL, Process
from driver.waiting import until

from faults.case import FaultTest
from faults.cluster import Cluster
from faults.verdicts import KnownIssue

QUICK = {"SQUALL_SERVER_REPLACE_AFTER": "4s"}
RESERVE_MIB = 1536

SUBMITTER = """
import time, squall
client = squall.Client()
while True:
    print(client.submit(squall.JobSpec(["true"], queue="python")), flush=True)
    time.sleep(0.2)
"""


def awaits_vacancy(spare: Process) -> None:
    until(lambda: "There is no vacancy" in spare.log, 90, "the spare is told to wait")


def becomes(cluster: Cluster, names: str) -> None:
    cluster.names = names
    until(lambda: cluster.listed() == names, 120, f"the servers are {names}")
    cluster.await_health()


def holds(folder: Path, text: str) -> bool:
    return any(text.encode() in it.read_bytes() for it in folder.rglob("*") if it.is_file())


class JoiningTest(FaultTest):
    def quick_cluster(self, names: str = "abc", *options: object) -> Cluster:
        cluster = Cluster(self.host, names, "--partitions", 3, *options)
        cluster.start(names, QUICK)
        cluster.await_health()
        return cluster

    def test_a_spare_of_another_release_is_not_admitted(self) -> None:
        cluster = self.quick_cluster("a")
        of_0_4_0 = {
            "url": "http://127.0.0.1:1",
            "peerAddress": "127.0.0.1:2",
            "memberKey": "k" * 43,
        }

        refused = cluster.call("a", "/v1/cluster/join", of_0_4_0)

        self.assertIn("Start it with their release", str(refused.body))
        self.assertEqual(cluster.listed(), "a")

    def test_term_ends_a_server_with_0_though_it_has_yet_to_start(self) -> None:
        cluster = self.quick_cluster("a")
        spare = cluster.join("b", cluster.join_token())
        awaits_vacancy(spare)

        spare.send(signal.SIGTERM)

        self.assertEqual(spare.wait(), 0, spare.log)

    @KnownIssue("term-during-a-start-exits-143", "TERM exits with 0")
    def test_so_it_does_while_java_starts(self) -> None:
        cluster = Cluster(self.host, "a")
        paused = self.host.folder / "paused"
        pause = (
            f"-XX:+UnlockDiagnosticVMOptions -XX:+PauseAtStartup -XX:PauseAtStartupFile={paused}"
        )
        cluster.start("a", {"SQUALL_JAVA_OPTS": pause})
        until(paused.exists, 60, "Java begins to start")

        cluster.servers["a"].send(signal.SIGTERM)
        paused.unlink()

        self.assertEqual(cluster.servers["a"].wait(), 0, "TERM exits with 0")

    def test_all_servers_die_in_turn_and_no_worker_or_client_notices(self) -> None:
        cluster = self.quick_cluster("abc", "--tls")
        token = cluster.join_token()
        cluster.worker("--slots", 2)
        script = self.host.script("echo ran >> $T/runs; await done")
        job = cluster.submitted("--", *script)
        until(lambda: self.host.lines("runs"), 90, "the job runs")
        env = {**cluster.env(), "PYTHONPATH": str(PROJECT / "clients/python/src")}
        python = self.host.spawn(sys.executable, "-Pc", SUBMITTER, env=env, name="python")
        java = self.host.spawn(SQUALL, "wait", job, env=cluster.env(), name="wait")
        until(lambda: python.log, 60, "the Python client submits")

        for dead, spare in zip("abc", "def", strict=True):
            cluster.join(spare, token, env=QUICK)
            cluster.stop(dead)
            becomes(cluster, cluster.names.replace(dead, "") + spare)

        submitted = python.log.count("\n")
        until(lambda: python.log.count("\n") > submitted + 2, 60, "the Python client goes on")
        self.assertTrue(python.running, python.log)
        (self.host.folder / "done").touch()
        self.assertEqual(java.wait(), 0, java.log)
        self.assertEqual(self.host.lines("runs"), ["ran"])
        key = (cluster.home / "ca.key").read_text().split("\n")[1]
        self.assertFalse(holds(cluster.home / "f", key), "a server has the authority's key")

    def test_a_token_fills_only_vacancies_and_can_be_revoked(self) -> None:
        cluster = self.quick_cluster("abc", "--tls")
        token = cluster.join_token("--max-servers", 4)
        secret = token.read_text().strip()
        for path, request in (("/v1/cluster", None), ("/v1/cluster/remove", {"name": "a"})):
            self.assertEqual(cluster.call("a", path, request, token=secret).status, 403)

        cluster.join("d", token)
        becomes(cluster, "abcd")
        waiting = cluster.join("e", token)
        awaits_vacancy(waiting)
        cluster.squall("token", "revoke", "spares")
        self.assertEqual(waiting.wait(), 3, waiting.log)
        self.assertFalse((cluster.home / "e/server.toml").exists())

        cluster.stop("d")
        cluster.join("d", token)
        becomes(cluster, "abcd")

    def test_a_server_that_returns_too_late_is_the_next_spare(self) -> None:
        cluster = self.quick_cluster("ab", "--tls")
        token = cluster.join_token("--max-servers", 3)
        late = cluster.join("c", token, env=QUICK)
        becomes(cluster, "abc")
        awaits_vacancy(cluster.join("d", token, env=QUICK))
        late.send(signal.SIGSTOP)
        becomes(cluster, "abd")

        late.send(signal.SIGCONT)
        awaits_vacancy(late)
        self.assertFalse((cluster.home / "c/data").exists())
        cluster.stop("a")
        becomes(cluster, "bcd")

    def test_a_replaced_server_asks_those_that_it_knew_though_its_first_has_died(self) -> None:
        cluster = self.quick_cluster()
        token = cluster.join_token()
        cluster.names = "c"
        late = cluster.join("d", token, env=QUICK)
        awaits_vacancy(late)
        cluster.stop("c")
        becomes(cluster, "abd")
        awaits_vacancy(cluster.join("e", token, env=QUICK))
        late.send(signal.SIGSTOP)
        becomes(cluster, "abe")
        late.send(signal.SIGCONT)
        until(lambda: not (cluster.home / "d/data").exists(), 60, "d is a spare again")

        cluster.stop("e")

        becomes(cluster, "abd")

    def test_a_replaced_server_whose_peers_are_all_gone_is_the_next_spare(self) -> None:
        cluster = self.quick_cluster()
        token = cluster.join_token()
        cluster.stop("a")
        cluster.join("d", token, env=QUICK)
        becomes(cluster, "bcd")

        cluster.cut("a", "bc")
        late = cluster.join("a", token)
        until(lambda: "listens on" in late.log or "no vacancy" in late.log, 90, "it starts")
        until(lambda: "no vacancy" in late.log, 15, "it becomes a spare")

    def test_a_spare_with_a_short_disk_leaves_the_vacancy_to_another(self) -> None:
        cluster = self.quick_cluster("ab")
        token = cluster.join_token("--max-servers", 3)
        disk = cluster.home / "c"
        disk.mkdir()
        self.host.run("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk)
        short = cluster.join("c", token)
        until(lambda: "MiB" in short.log, 90, "the spare names its disk")
        self.assertEqual(cluster.listed(), "ab")

        cluster.join("d", token)
        becomes(cluster, "abd")
        self.host.run("mount", "-o", "remount,size=4g", disk)
        awaits_vacancy(short)

    def test_a_spare_with_no_room_for_its_replicas_leaves_the_vacancy_to_another(self) -> None:
        cluster = self.quick_cluster("ab")
        for _ in range(128):
            cluster.submit(
                *({"command": ["echo", secrets.token_urlsafe(48 << 10)]} for _ in "1234")
            )
        token = cluster.join_token("--max-servers", 3)
        disk = cluster.home / "c"
        disk.mkdir()
        self.host.run("mount", "-t", "tmpfs", "-o", f"size={RESERVE_MIB + 8}m", "tmpfs", disk)
        cluster.join("c", token, env=QUICK)
        until(lambda: cluster.listed() == "abc", 90, "the short spare is admitted")

        sound = cluster.join("d", token, env=QUICK)
        until(lambda: "no vacancy" in sound.log or "Joined" in sound.log, 90, "it has asked")

        until(lambda: cluster.listed() == "abd", 20, "the sound spare is admitted")

    def test_a_zone_that_returns_gets_its_place_back(self) -> None:
        cluster = self.quick_cluster("a", "--replicas", 3)
        token = cluster.join_token("--max-servers", 3)
        cluster.join("b", token, "--zone", "y", env=QUICK)
        cluster.join("c", token, "--zone", "z", env=QUICK)
        becomes(cluster, "abc")
        cluster.join("d", token, "--zone", "y", env=QUICK)
        cluster.stop("c")
        becomes(cluster, "abd")

        cluster.join("e", token, "--zone", "z", env=QUICK)

        becomes(cluster, "abe")
        until(lambda: not (cluster.home / "d/data").exists(), 60, "d is a spare again")

    def test_a_joined_server_that_is_only_cut_off_keeps_its_data(self) -> None:
        cluster = self.quick_cluster("ab")
        token = cluster.join_token("--max-servers", 3)
        joined = cluster.join("c", token, env=QUICK)
        becomes(cluster, "abc")

        cluster.cut("c", "ab")
        cluster.ok("/v1/tokens", {"name": "news", "role": "ROLE_ADMIN"}, via="ab")
        time.sleep(6)
        token.unlink()
        time.sleep(3)
        cluster.heal()

        becomes(cluster, "abc")
        self.assertNotIn("took this server's place", joined.log)

    def test_a_blank_disk_at_a_dead_servers_address_takes_its_name(self) -> None:
        cluster = self.quick_cluster("abc", "--tls")
        token = cluster.join_token()
        cluster.stop("c")
        shutil.rmtree(cluster.home / "c")

        cluster.join("c", token)
        becomes(cluster, "abc")
        self.assertEqual([it["name"] for it in cluster.ok("/v1/cluster")["servers"]], list("abc"))

    def test_a_removed_servers_folder_opens_nothing(self) -> None:
        cluster = self.cluster("abcd", "--tls", "--partitions", 3)
        cluster.squall("cluster", "remove", "d", "--wait", env=cluster.env(via="d"))
        cluster.names = "abc"
        cluster.stop("cd")
        cluster.submitted("--env", "LATER=after-the-removal", "--", "true")

        disk = self.host.new_folder("disk")
        command = (SQUALL, "server", "--config", cluster.config("d"), "--set", "name=c")
        stray = self.host.spawn(*command, "--data", disk, name="stray")
        until(lambda: "has left the cluster" in stray.log, 90, "it is told why it is refused")
        time.sleep(3)
        self.assertFalse(holds(disk, "after-the-removal"))
        stray.stop()
        cluster.start("c")
        cluster.await_health()

    def test_nor_does_a_second_folder_of_it_that_never_ran(self) -> None:
        cluster = self.cluster("abcd", "--tls", "--partitions", 3)
        cluster.stop("d")
        shutil.rmtree(cluster.home / "d")
        again = f"--server=d={cluster.address('d')}"
        cluster.squall("cluster", "add", "--dir", cluster.home, again)
        cluster.names = "abc"
        cluster.squall("cluster", "remove", "d", "--wait")

        cluster.start("d")

        until(lambda: "has left the cluster" in cluster.servers["d"].log, 60, "it is refused")

    def test_a_revoked_token_repairs_nothing_at_a_cut_off_server_not_even_the_oldest(self) -> None:
        cluster = self.cluster("abc", "--partitions", 3)
        cluster.cut("a", "bc")
        cluster.ok("/v1/tokens", {"name": "successor", "role": "ROLE_ADMIN"}, via="bc")
        cluster.ok("/v1/tokens/revoke", {"name": "admin"}, via="b")

        def cut_off() -> bool:
            servers = cluster.call("a", "/v1/cluster").body["servers"]
            return [it["state"] for it in servers[1:]] == ["unreachable"] * 2

        until(cut_off, 60, "a misses the others")
        for path, request in (("remove", {"name": "b", "lost": True}), ("trust", {"name": "a"})):
            refusal = cluster.call("a", f"/v1/cluster/{path}", request)
            self.assertEqual(refusal.status, 403, refusal)
            self.assertIn("--config", refusal.body["message"])
