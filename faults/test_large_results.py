"""Structured results take some 30 times their size once parsed, so no reader may hold many."""

import xml.etree.ElementTree as ET

from driver.processes import SQUALL

from faults.case import FaultTest
from faults.cluster import Cluster

JOBS = 1500
DATA = {"samples": [{"t": t, "v": 3} for t in range(1000)]}


class LargeResultsTest(FaultTest):
    def ended_sweep(self) -> tuple[Cluster, str]:
        cluster = Cluster(self.host, "a")
        cluster.start("a", env={"SQUALL_JAVA_OPTS": "-Xmx384m"})
        cluster.await_health()
        sweep = cluster.ok("/v1/sweeps", {"job": {"command": ["true"]}, "indexes": f"1-{JOBS}"})
        left = JOBS
        while left:
            pull = {"worker": "w", "slots": 20, "waitMs": 1000}
            for lease in cluster.ok("/v1/leases", pull)["leases"]:
                result = {"epoch": lease["epoch"], "exitCode": 0, "data": DATA}
                cluster.ok(f"/v1/jobs/{lease['jobId']}/complete", result)
                left -= 1
        return cluster, sweep["id"]

    def test_a_server_answers_a_read_of_many_by_their_ids(self) -> None:
        cluster, sweep = self.ended_sweep()
        ids = [f"{sweep}:{index}" for index in range(1, 901)]  # 30 of the 32 MiB allowed

        reply = cluster.call("a", "/v1/query/jobs", {"ids": ids}, within_s=120)

        self.assertEqual(reply.status, 200, reply.body.get("message"))
        jobs = reply.body["jobs"]
        self.assertEqual([job["id"] for job in jobs], ids)
        self.assertTrue(all(job["result"]["data"] == DATA for job in jobs))

    def test_the_command_writes_their_report(self) -> None:
        cluster, sweep = self.ended_sweep()
        words = ["results", sweep, "--format", "junit"]

        report = self.host.run(SQUALL, *words, env=cluster.env() | {"SQUALL_JAVA_OPTS": "-Xmx256m"})

        self.assertEqual(len(ET.fromstring(report.stdout).findall(".//testcase")), JOBS)
