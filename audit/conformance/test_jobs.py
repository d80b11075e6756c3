"""What a job sees, and how a worker treats it."""

import base64
import signal
import time
from pathlib import Path

from driver.processes import Process, is_running
from driver.waiting import eventually

from audit.api import state_of
from audit.conformance.command_case import CommandCase

SAVE = (
    'save() { echo "$1" > "$SQUALL_CHECKPOINT.n"; mv "$SQUALL_CHECKPOINT.n" "$SQUALL_CHECKPOINT"; }'
)
RESUME = '[ "$SQUALL_EPOCH" -gt 1 ] && exec cat "$SQUALL_CHECKPOINT"'


class JobsTest(CommandCase):
    options = ("--workers", "0", "--lease", "10s")

    def setUp(self) -> None:
        super().setUp()
        self.machine = self.add_machine()

    def add_machine(self, *options: str) -> Process:
        name, secret = f"m{len(self.cluster.workers)}", {"LICENCE": "hunter22"}
        options = ("--slots", "2", "--secret", "LICENCE", *options)
        machine = self.cluster.add_worker(name, *options, env=secret)
        self.addCleanup(machine.stop, signal.SIGTERM)
        return machine

    def accepted(self, job_id: str) -> bytes:
        return base64.b64decode(
            self.user.settle(f"/v1/jobs/{job_id}/checkpoint").reply.get("data", "")
        )

    def test_its_environment_holds_no_token_and_its_folder_is_fresh(self) -> None:
        job = self.submit("--env", "K=a=b c", "--", "env")
        (output,) = self.outputs(job)
        env = dict(line.split("=", 1) for line in output.splitlines())
        self.assertEqual((job, "1", "a=b c"), (env["SQUALL_JOB_ID"], env["SQUALL_EPOCH"], env["K"]))
        self.assertNotIn(self.cluster.layout["workerToken"], output)
        self.assertNotIn("LICENCE", env)
        self.assertFalse(Path(env["SQUALL_JOB_DIR"]).exists())
        self.assertEqual(
            [""], self.outputs(self.script('ls -A; cat; [ ! -e "$SQUALL_CHECKPOINT" ]'))
        )

    def test_files_setup_finally_secrets_and_result_data(self) -> None:
        program = self.file("run.sh", b'#!/bin/sh\ncat "$SQUALL_SETUP_DIR/made"; echo "$LICENCE"\n')
        Path(program).chmod(0o755)
        self.squall("submit", "--array", "1-4", "--setup", "echo {index}", "--", "true", code=2)
        sweep = self.submit(
            *("--array", "1-4", "--file", program, "--secret", "LICENCE"),
            *("--setup", f"echo '{{other}}' > made; echo once >> {self.scratch}/setups"),
            "--finally",
            r'echo "{\"how\": \"$SQUALL_OUTCOME\", \"lines\": $(wc -l < "$SQUALL_OUTPUT")}"'
            ' > "$SQUALL_RESULT"',
            *("--", "./run.sh"),
        )
        for job in self.results(sweep):
            self.assertEqual("{other}\n***\n", job["result"]["output"])
            self.assertEqual({"how": "succeeded", "lines": 2}, job["result"]["data"])
        self.assertEqual("once\n", (self.scratch / "setups").read_text())
        pwd = self.submit("--cwd", str(self.scratch), "--", "pwd")
        self.assertEqual([f"{self.scratch}\n"], self.outputs(pwd))

    def test_memory_grows_up_to_its_ceiling_and_uses_no_retry(self) -> None:
        sizes = self.file("sizes.csv", b"needs,first\n1,30M\n90,30M\n400,50M\n")
        hog = "head -c {needs}M /dev/zero | tail | (sleep 3; cksum)"
        growing = ("--memory-up-to", "200M", "--each", sizes)
        for bad in ((), ("--memory", "200M"), ("--memory", "30M", "--at-most-once")):
            self.squall("submit", *growing, *bad, "--", "true", code=2)
        for memory in ("30M", "{first}"):
            small, large, huge = self.results(self.script(hog, *growing, "--memory", memory), 1)
            self.assertEqual((1, 3), (small["epoch"], large["epoch"]))
            self.assertEqual(("succeeded", False), (state_of(large), large.get("flaky", False)))
            self.assertIn("again with more memory", large["attempts"][0]["detail"])
            self.assertEqual("OUTCOME_OUT_OF_MEMORY", huge["result"]["outcome"])
            self.assertIn("over its limit of 200 MiB", huge["result"]["output"])

    def test_result_data_keeps_its_numbers(self) -> None:
        (job,) = self.results(self.script('echo \'{"seed": 9007199254740993}\' > "$SQUALL_RESULT"'))
        self.assertEqual(9007199254740993, int(job["result"]["data"]["seed"]))

    def test_the_tail_of_long_output_is_recorded(self) -> None:
        (output,) = self.outputs(self.script("seq 1 300000; echo last >&2"))
        self.assertTrue(output.endswith("300000\nlast\n"))
        self.assertAlmostEqual(65_536, len(output), delta=100)

    def test_limits_and_retries(self) -> None:
        third_time = '[ "$SQUALL_EPOCH" = 3 ] || exit 75'
        too_large = 'truncate -s 68719476737 c; mv c "$SQUALL_CHECKPOINT"; sleep 60'
        cases = {
            self.script(third_time): ("failed", 1),
            self.script(third_time, "--retries", "1"): ("failed", 2),
            self.script(third_time, "--retries", "2"): ("succeeded", 3),
            self.script(third_time, "--retry-on", "75,99"): ("succeeded", 3),
            self.script("trap 'exit 0' TERM; sleep 60 & wait", "--timeout", "1s"): ("failed", 1),
            self.script("head -c 300M /dev/zero | tail | sleep 60", "--memory", "64M"): (
                "failed",
                1,
            ),
            self.script(too_large): ("failed", 1),
        }
        for job_id, (state, epoch) in cases.items():
            (job,) = self.results(job_id, code=int(state == "failed"))
            self.assertEqual((state, epoch), (state_of(job), job["epoch"]), job)
        self.assertEqual(137, self.results(self.script("kill -9 $$"), 1)[0]["result"]["exitCode"])

    def test_cancel_sends_term_then_kill_to_every_descendant(self) -> None:
        job = self.script(
            f"""cd {self.scratch}
            setsid sh -c 'trap "" TERM; echo $$ > p; mv p pid; exec sleep 100' &
            trap 'touch termed' TERM; sleep 100 & wait""",
            *("--finally", f'echo "$SQUALL_OUTCOME" > o; mv o {self.scratch}/outcome'),
        )
        self.await_file("pid")
        self.squall("cancel", job)
        self.await_file("outcome")
        self.assertEqual("cancelled\n", (self.scratch / "outcome").read_text())
        self.assertTrue((self.scratch / "termed").exists())
        self.assertFalse(is_running(int((self.scratch / "pid").read_text())))

    def test_term_lets_a_job_save_and_hands_it_back(self) -> None:
        job = self.script(
            f"{SAVE}; {RESUME}; trap 'save warned; exit 9' USR1; touch {self.scratch}/up\n"
            "sleep 100 & wait",
            *("--checkpoint-signal", "USR1"),
        )
        self.await_file("up")
        self.assertEqual(0, self.machine.stop(signal.SIGTERM))
        self.assertEqual("queued", state_of(self.read(job)))
        self.add_machine()
        self.assertEqual(["warned\n"], self.outputs(job))

    def test_a_rename_counts_and_a_write_in_place_fails_the_attempt(self) -> None:
        job = self.script(
            f"""{SAVE}; {RESUME}; save whole; touch {self.scratch}/saved; sleep 4
            exec 3> "$SQUALL_CHECKPOINT"; printf hal >&3; sleep 100""",
            *("--retries", "1"),
        )
        self.await_file("saved")
        self.assertTrue(eventually(lambda: self.accepted(job) == b"whole\n", 3))
        self.assertEqual(["whole\n"], self.outputs(job))

    def test_a_killed_worker_leaves_no_process_and_its_job_resumes(self) -> None:
        job = self.script(f"{SAVE}; {RESUME}; save $$; exec sleep 100")
        self.assertTrue(eventually(lambda: self.accepted(job), 60))
        pid = int(self.accepted(job))
        self.machine.stop()
        self.assertTrue(eventually(lambda: not is_running(pid), 20))
        self.add_machine()
        self.assertEqual([f"{pid}\n"], self.outputs(job))

    def test_a_paused_worker_kills_its_stale_copy_when_it_wakes(self) -> None:
        job = self.script(f"{SAVE}; {RESUME}; save $$; exec sleep 100")
        self.assertTrue(eventually(lambda: self.accepted(job), 60))
        pid = int(self.accepted(job))
        self.machine.send(signal.SIGSTOP)
        self.addCleanup(self.machine.send, signal.SIGCONT)
        self.add_machine()
        ended = self.results(job)
        self.machine.send(signal.SIGCONT)
        self.assertTrue(eventually(lambda: not is_running(pid), 20))
        self.assertEqual(ended, self.results(job))

    def test_labels_and_slots_decide_where_it_runs_and_an_idle_worker_exits(self) -> None:
        labelled, wide = (
            self.script("true", "--require", "gpu=a"),
            self.script("true", "--slots", "3"),
        )
        self.results(self.script("true"))
        time.sleep(1)
        self.assertEqual({"queued"}, {state_of(self.read(job)) for job in (labelled, wide)})
        self.squall("cancel", wide)
        self.assertEqual(0, self.add_machine("--label", "gpu=a", "--idle-exit", "5s").wait())
        self.await_state(labelled, "succeeded")
