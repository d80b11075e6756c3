"""Looking into a running job, and failing it."""

import time
import unittest

from clusters import local_cluster
from squall import JobSpec, SquallError


class VisitsTest(unittest.TestCase):
    def test_a_hung_job_is_looked_into_and_failed(self) -> None:
        with local_cluster("--workers", "1") as cluster, cluster.client() as client:
            job = client.submit(JobSpec(["sh", "-c", "seq 3 > sim.log; sleep 600"], retries=1))
            deadline = time.monotonic() + 60
            while (live := client.job(job, live=True).live) is None or live.silent_seconds < 1:
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.1)
            self.assertGreater(live.memory_bytes, 0)

            with client.open_file(job, "sim.log", last_bytes=4) as file:
                self.assertEqual(b"2\n3\n", b"".join(piece.stdout for piece in file))
            self.assertRaisesRegex(SquallError, "absent", client.open_file, job, "absent")
            much = bytes(range(256)) * 1000
            with client.exec(job, ["sh", "-c", "cat; echo oh >&2; exit 3"]) as command:
                done = command.communicate(much)
            self.assertEqual((much, b"oh\n", 3), (done.stdout, done.stderr, done.exit_code))

            self.assertEqual(1, client.fail(job, "deadlock"))
            self.assertEqual(1, client.wait(job).failed)
            result = client.job(job).result
            assert result
            self.assertTrue(result.touched)
            self.assertIn("deadlock", result.output)

            silent = client.submit(
                JobSpec(["sleep", "600"], silence_s=1, on_timeout_script="echo stacks")
            )
            client.wait(silent)
            result = client.job(silent).result
            assert result
            self.assertIn("stacks", result.output)
