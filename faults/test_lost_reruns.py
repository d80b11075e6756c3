"""What `cluster remove --lost` takes of a rerun must not let an earlier pass count."""

from concurrent.futures import ThreadPoolExecutor

from driver.waiting import until

from faults.case import FaultTest
from faults.cluster import Cluster, Json

JOBS = 1100


def lease(cluster: Cluster, count: int) -> list[Json]:
    leases: list[Json] = []

    def enough() -> bool:
        request = {"worker": "w", "slots": count - len(leases), "waitMs": 500}
        leases.extend(cluster.ok("/v1/leases", request).get("leases", []))
        return len(leases) == count

    until(enough, 120, f"{count} jobs have started")
    return leases


def complete(cluster: Cluster, held: Json, code: int) -> None:
    cluster.ok(f"/v1/jobs/{held['jobId']}/complete", {"epoch": held["epoch"], "exitCode": code})


def run(cluster: Cluster, count: int) -> None:
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda held: complete(cluster, held, 0), lease(cluster, count)))


def remove_lost(cluster: Cluster, server: str) -> None:
    remove = ("cluster", "remove", server, "--lost")
    until(lambda: cluster.squall(*remove, check=False).returncode == 0, 120, f"{server} is removed")


def partition_of(sweep: str, index: int, partitions: int) -> int:
    home = int(sweep[1:], 36) % 1024
    return (home + (index - 1) // 64) % partitions


class LostRerunsTest(FaultTest):
    def test_a_gate_fails_until_a_lost_rerun_is_run_again(self) -> None:
        cluster = self.cluster("abcd", "--partitions", 4, "--lease", "10m")
        until(lambda: cluster.ok("/v1/cluster").get("balanced"), 120, "the replicas are placed")
        voters = [each["voters"] for each in cluster.ok("/v1/cluster")["partitions"]]
        sweep = cluster.submitted("--array", f"1-{JOBS}", "--", "true")
        run(cluster, JOBS)
        behind, *lost = voters[partition_of(sweep, 65, 4)]
        [fourth] = set(cluster.names) - {behind, *lost}
        cluster.squall("wait", sweep)
        cluster.stop(behind)
        cluster.names = fourth + "".join(lost)
        rerun = cluster.squall(
            "rerun", f"{sweep}:1,65,129,193", "--state", "succeeded"
        ).stdout.strip()
        for held in lease(cluster, 4):
            complete(cluster, held, int(held["index"] == 65))
        gate = ("wait", sweep, "--with-reruns")
        self.assertEqual(1, cluster.squall(*gate, check=False).returncode)

        cluster.stop(lost)
        cluster.start(behind)
        cluster.names = fourth + behind
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(cluster.squall, *gate, check=False, within_s=300)
            for name in lost:
                remove_lost(cluster, name)
            self.assertEqual(1, waiting.result().returncode, waiting.result())

        self.assertEqual(1, cluster.squall(*gate, check=False).returncode)
        export = self.host.new_path("export")
        cluster.squall("export", sweep, "--out", export)
        report = ("results", sweep, "--with-reruns", "--state", "cancelled", "--from", export)
        self.assertIn(":65", cluster.squall(*report).stdout)
        cluster.squall("rerun", rerun, "--state", "cancelled")
        counts = cluster.ok("/v1/query/count", {"id": sweep, "withReruns": True})
        run(cluster, int(counts["queued"]))
        self.assertEqual(2, cluster.squall(*gate, check=False).returncode)
        cluster.squall("waive", sweep, "--loss", "--reason", "It was run again")
        cluster.squall(*gate)

    def test_no_gate_passes_a_sweep_whose_rerun_left_no_trace(self) -> None:
        cluster = self.cluster("abc", "--partitions", 2, "--lease", "10m")
        sweep = cluster.submitted("--array", "1-3", "--", "true")
        run(cluster, 3)
        until(lambda: cluster.ok("/v1/cluster").get("healthy"), 120, "all have the results")
        cluster.stop("a")
        cluster.names = "bc"
        cluster.squall("rerun", f"{sweep}:1", "--state", "succeeded")
        complete(cluster, lease(cluster, 1)[0], 1)
        cluster.stop("bc")
        cluster.start("a")
        cluster.names = "a"
        for name in "bc":
            remove_lost(cluster, name)
        run(cluster, int(cluster.ok("/v1/query/count", {"id": sweep}).get("queued", 0)))

        gate = ("wait", sweep, "--with-reruns")
        refused = cluster.squall(*gate, check=False)
        self.assertEqual(2, refused.returncode, refused)
        self.assertIn(f"squall waive {sweep} --loss", refused.stderr)
        export = self.host.new_path("export")
        cluster.squall("export", sweep, "--out", export)
        report = ("results", sweep, "--with-reruns", "--format", "junit")
        self.assertEqual(2, cluster.squall(*report, check=False).returncode)
        self.assertEqual(2, cluster.squall(*report, "--from", export, check=False).returncode)

        cluster.squall("waive", "--queue", "default", "--loss", "--reason", "Checked by hand")
        cluster.squall(*gate)
        self.assertIn("Checked by hand", cluster.squall("export", sweep).stdout)
