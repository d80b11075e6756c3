"""A case fails while its worker is frozen, and the servers hear of it only after its lease."""

import signal
import time

from driver.waiting import until

from faults.case import FaultTest

_SUITE = """
echo 1..2; echo ok 1 - adc
if mkdir "$T/first" 2>/dev/null; then
  until [ -e "$T/frozen" ]; do sleep 0.1; done
  echo not ok 2 - crc; sleep 300
fi
touch "$T/second"
until [ -e "$T/heard" ]; do sleep 0.1; done
echo 'ok 2 - crc # SKIP'
"""


class LateFailuresTest(FaultTest):
    def test_the_attempt_that_took_over_may_not_skip_the_case(self) -> None:
        cluster = self.cluster("a", "--lease", "5s")
        folder = self.host.folder
        stalled = cluster.worker("--slots", 1, "--name", "stalled")
        job = cluster.submitted("--report=tap:-", "--", *self.host.script(_SUITE))
        until((folder / "first").exists, 60, "the first attempt begins")
        stalled.send(signal.SIGSTOP)
        (folder / "frozen").touch()
        cluster.worker("--slots", 1, "--name", "other")
        until((folder / "second").exists, 60, "the second attempt begins")

        stalled.send(signal.SIGCONT)
        time.sleep(8)
        (folder / "heard").touch()

        until(lambda: cluster.state(job) not in ("queued", "running"), 90, "the job ends")
        self.assertEqual("failed", cluster.state(job), cluster.job(job))
        self.assertIn("crc", cluster.job(job)["result"]["output"].rsplit("squall:", 1)[1])
