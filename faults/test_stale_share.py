"""A machine breaks near the end of a sweep whose true failures all came at its start."""

from faults.case import FaultTest

# The last 16 jobs fill the fleet together, so the broken machine gets exactly four of them.
_JOB = """
if [ "$1" -le {failing} ]; then sleep 0.2; exit 1; fi
if [ "$1" -le 184 ]; then sleep 0.5; exit 0; fi
touch "$T/last/$1"
until [ "$(ls "$T/last" | wc -l)" = 16 ]; do sleep 0.2; done
[ "$SQUALL_WORKER" != broken ] && sleep 1
"""


class StaleShareTest(FaultTest):
    def assert_that_the_last_jobs_pass(self, failing: int) -> None:
        cluster = self.cluster("a")
        (self.host.folder / "last").mkdir()
        for name in ("broken", "first", "second", "third"):
            cluster.worker("--slots", 4, "--name", name)
        script = self.host.script(_JOB.format(failing=failing))

        sweep = cluster.submitted("--array", "1-200", "--", *script, "{index}")

        last = cluster.squall("wait", f"{sweep}:185-200", check=False, within_s=300)
        self.assertEqual(0, last.returncode, f"sound jobs failed: {last.stdout}{last.stderr}")

    def test_a_machine_that_breaks_late_fails_no_job_of_a_sound_sweep(self) -> None:
        self.assert_that_the_last_jobs_pass(failing=0)

    def test_nor_does_it_if_the_first_half_failed(self) -> None:
        self.assert_that_the_last_jobs_pass(failing=100)
