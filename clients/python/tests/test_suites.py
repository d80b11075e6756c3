"""Test cases and comparisons, on a real cluster."""

import unittest

from clusters import local_cluster
from squall import CaseCounts, JobSpec

SUITE = "echo 1..$((CASES + 1)); seq -f 'ok %g' $CASES; echo $CRC - crc"


def suite(cases: int, crc: str) -> JobSpec:
    return JobSpec(["sh", "-c", SUITE], reports=["tap:-"], env={"CASES": str(cases), "CRC": crc})


class SuitesTest(unittest.TestCase):
    def test_cases_are_counted_listed_and_compared(self) -> None:
        with (
            local_cluster("--server-count=1", "--workers=1", "--slots=2") as cluster,
            cluster.client() as client,
        ):
            old = client.sweep(suite(2, "ok"), array="1")
            new = client.sweep(suite(2500, "not ok"), array="1")
            self.assertTrue(client.wait(old).all_succeeded)
            self.assertEqual(client.wait(new).cases, CaseCounts(2501, 2500, 1, 0))

            self.assertEqual(len(client.cases(client.job(f"{old}:1"))), 3)
            cases = client.cases(client.job(f"{new}:1"))
            self.assertEqual([it.state for it in cases], ["passed"] * 2500 + ["failed"])

            comparison = client.compare(old, new, cases=True)
            self.assertFalse(comparison.passed)
            self.assertEqual([it.name for it in comparison.new_failures], ["crc"])
            self.assertEqual(len(comparison.added), 2498)
            self.assertTrue(client.compare(new, old, by_job=True).passed)
            self.assertEqual(len(client.compare(new, old).missing), 2498)
