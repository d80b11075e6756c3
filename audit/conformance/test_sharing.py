"""How jobs share a machine: settings by row, devices, slices and preemption."""

from audit.api import state_of
from audit.conformance.command_case import CommandCase
from audit.record import Json

_SAVE = 'echo saved > "$SQUALL_CHECKPOINT.new"; mv "$SQUALL_CHECKPOINT.new" "$SQUALL_CHECKPOINT"'
_RESUME = '[ -e "$SQUALL_CHECKPOINT" ] && exec cat "$SQUALL_CHECKPOINT"'


def _outcomes(job: Json) -> list[str]:
    return [one.get("outcome", "").removeprefix("OUTCOME_") for one in job["attempts"]]


class SharingTest(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        options = ("--slots", "3", "--resource", "gpu=a,b")
        self.addCleanup(self.cluster.add_worker(self.scratch.name, *options).stop)

    def saver(self, name: str, *options: str) -> str:
        """It runs until it is asked to save, and ends as soon as it resumes."""
        script = f"{_RESUME}; trap '{_SAVE}' USR1; touch {self.scratch}/{name}; sleep 200 & wait"
        return self.script(f"{script}; wait", "--checkpoint-signal", "USR1", *options)

    def test_each_row_has_its_own_settings(self) -> None:
        rows = self.file("rows.csv", b"cores,ram,rank,test\n3,64M,1,a\n3,128M,5,b\n,,,c\n")
        columns = ("--slots", "{cores}", "--memory", "{ram}", "--priority", "{rank}")
        sweep = self.script("echo $SQUALL_SLOTS $R", "--each", rows, *columns, "--env", "R={rank}")
        jobs = self.results(sweep)
        self.assertEqual(["3 1\n", "3 5\n", "1\n"], [job["result"]["output"] for job in jobs])
        settings = [
            (job["spec"].get("memoryMib", 0), job["spec"].get("priority", 0)) for job in jobs
        ]
        self.assertEqual([(64, 1), (128, 5), (0, 0)], settings)
        bad = self.file("bad.csv", b"cores,ram,rank\n1,64M,1\nmany,64M,1\n")
        self.squall("submit", "--each", bad, *columns, "--", "true", code=2)

    def test_no_device_is_held_twice(self) -> None:
        lock = f"{self.scratch}/$SQUALL_RESOURCE_GPU"
        script = f"mkdir {lock} && sleep 0.3 && rmdir {lock} && echo $SQUALL_RESOURCE_GPU"
        sweep = self.script(script, "--array", "1-12", "--use", "gpu=1")
        self.assertEqual({"a\n", "b\n"}, set(self.outputs(sweep)))

    def test_a_slice_gives_way_to_a_new_job_and_uses_no_retry(self) -> None:
        sweep = self.saver("up", "--array", "1-3", "--slots", "3", "--slice", "2s")
        self.await_state(f"{sweep}:3", "running")
        for index in (1, 2):
            self.assertEqual("RELEASED", _outcomes(self.read(f"{sweep}:{index}"))[0])
        self.squall("cancel", f"{sweep}:3")
        self.assertEqual(["saved\n"], self.outputs(f"{sweep}:1"))
        self.assertEqual(["saved\n"], self.outputs(f"{sweep}:2"))

    def test_only_the_lowest_job_makes_way_and_none_in_vain(self) -> None:
        lowest, low = self.saver("lowest", "--priority", "1"), self.saver("low", "--priority", "2")
        fixed = self.script(f"touch {self.scratch}/fixed; sleep 200")
        for name in ("lowest", "low", "fixed"):
            self.await_file(name)
        urgent = ("--priority", "9", "--preempt")
        too_wide = self.script("true", "--slots", "3", *urgent)
        self.squall("wait", too_wide, "--timeout", "5s", code=4)
        self.squall("cancel", too_wide)
        self.assertEqual(["UNSPECIFIED"], _outcomes(self.read(lowest)))
        self.results(self.script("true", *urgent))
        self.assertEqual(["saved\n"], self.outputs(lowest))
        self.assertEqual(["RELEASED", "SUCCEEDED"], _outcomes(self.read(lowest)))
        for spared in (low, fixed):
            job = self.read(spared)
            self.assertEqual(("running", ["UNSPECIFIED"]), (state_of(job), _outcomes(job)))
            self.squall("cancel", spared)
