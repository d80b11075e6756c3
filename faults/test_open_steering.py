"""`fail`, `requeue`, `update` and `rerun` should keep their word."""

import signal
import time
import uuid
from pathlib import Path

from driver.waiting import until

from faults.case import FaultTest
from faults.cluster import Json
from faults.verdicts import KnownIssue
from faults.workers import WorkerTest

HOUR_MS = 3_600_000


class ByHandTest(FaultTest):
    """The test itself is the worker, so no timer decides anything."""

    def setUp(self) -> None:
        super().setUp()
        self.one = self.cluster("a", "--lease", "10m")

    def sweep(self, indexes: str = "1", **job: object) -> str:
        request = {"indexes": indexes, "job": {"command": ["true"], **job}}
        return str(self.one.ok("/v1/sweeps", request)["id"])

    def take(self) -> Json:
        (lease,) = self.one.ok("/v1/leases", {"worker": "m", "slots": 1, "waitMs": 8_000})["leases"]
        return dict(lease)

    def end(self, lease: Json, **result: object) -> None:
        self.one.settle(f"/v1/jobs/{lease['jobId']}/complete", {"epoch": lease["epoch"], **result})

    def act(self, verb: str, selector: Json, **fields: object) -> int:
        request = {"verb": f"VERB_{verb}", "selector": selector, "key": uuid.uuid4().hex}
        return int(self.one.ok("/v1/actions", request | fields).get("changed", 0))

    @KnownIssue("cancel-undoes-fail", "stays failed")
    def test_a_cancel_leaves_the_verdict_that_fail_has_fixed(self) -> None:
        sweep, lease = self.sweep(), self.take()
        self.assertEqual(1, self.act("FAIL", {"id": sweep}, reason="It hangs"))

        self.act("CANCEL", {"id": sweep})
        self.end(lease, exitCode=1)

        self.assertEqual("failed", self.one.state(lease["jobId"]), "it stays failed")

    @KnownIssue("waive-misses-a-job-just-failed", "is waived")
    def test_a_job_can_be_waived_as_soon_as_fail_has_returned(self) -> None:
        sweep, _ = self.sweep(), self.take()
        self.assertEqual(1, self.act("FAIL", {"id": sweep}, reason="It hangs"))

        self.assertEqual(1, self.act("WAIVE", {"id": sweep}, reason="Known"), "it is waived")

    @KnownIssue("update-of-a-queue-misses-jobs", "has the update")
    def test_a_rerun_has_an_update_of_its_queue_from_after_its_sweeps_end(self) -> None:
        sweep = self.sweep(queue="nightly", timeoutMs=60_000)
        self.end(self.take(), outcome="OUTCOME_TIMEOUT")

        self.act("UPDATE", {"queue": "nightly"}, changes={"timeoutMs": HOUR_MS})

        rerun = self.one.ok("/v1/reruns", {"selector": {"id": sweep}})["id"]
        timeout_ms = int(self.one.job(f"{rerun}:1")["spec"]["timeoutMs"])
        self.assertEqual(HOUR_MS, timeout_ms, "the rerun has the update")

    @KnownIssue("update-of-a-queue-misses-jobs", "in silence")
    def test_an_update_of_a_queue_does_not_pass_over_a_full_sweep_in_silence(self) -> None:
        sweep = self.sweep("1-1500", queue="nightly")

        def update(index: int) -> int:
            selector = {"id": sweep, "indexes": str(index)}
            request = {"selector": selector, "changes": {"timeoutMs": 2 * HOUR_MS + index}}
            return self.one.settle("/v1/actions", {"verb": "VERB_UPDATE", **request}).status

        self.assertTrue(any(update(index) != 200 for index in range(1, 1_500)), "it fills up")

        done = self.one.squall("update", "--queue=nightly", "--timeout=1h", check=False)

        has_it = int(self.one.job(f"{sweep}:1500")["spec"].get("timeoutMs", 0)) == HOUR_MS
        self.assertTrue(has_it or done.returncode, f"It is passed over in silence: {done.stdout}")

    @KnownIssue("rerun-with-a-deadline-cannot-be-repeated", "key was used before")
    def test_a_rerun_with_a_key_and_a_deadline_can_be_repeated(self) -> None:
        sweep = self.sweep()
        self.end(self.take(), exitCode=1)

        first, again = (
            self.one.squall("rerun", sweep, "--key=k", "--deadline=8h", check=False) for _ in "12"
        )

        self.assertEqual(first.stdout, again.stdout, again.stderr)

    @KnownIssue("reruns-of-one-sweep-close-a-circle", "is refused")
    def test_two_reruns_of_one_sweep_may_not_wait_for_each_other(self) -> None:
        self.one.squall("store", "set", self.host.new_folder("store").as_uri())
        old, new = self.one.submit(*[{"command": ["make"], "outputs": ["out"]}] * 2)
        sweep = self.sweep("1-2", outputs=["out"], inputs=[{"name": "in", "job": old}])
        self.act("CANCEL", {"id": sweep})

        def rerun(index: int, source: str) -> int:
            selector = {"id": sweep, "indexes": str(index), "where": {"state": "cancelled"}}
            request = {"selector": selector, "inputs": [{"name": "in", "job": source}]}
            return self.one.settle("/v1/reruns", request).status

        self.assertEqual([200, 200], [rerun(2, new), rerun(1, f"{sweep}:2")])
        self.assertNotEqual(200, rerun(2, f"{sweep}:1"), "the circle is refused")


class LostLeaseTest(FaultTest):
    @KnownIssue("elsewhere-is-forgotten-with-the-lease", "waits for another")
    def test_a_job_sent_elsewhere_avoids_a_machine_that_froze_past_its_lease(self) -> None:
        cluster = self.cluster("a", "--lease", "15s")
        (job,) = cluster.submit({"command": ["true"]})
        pull = {"worker": "frozen", "slots": 1, "waitMs": 8_000}
        (lease,) = cluster.ok("/v1/leases", pull)["leases"]
        cluster.ok("/v1/leases/renew", {"leases": [{"jobId": job, "epoch": lease["epoch"]}]})
        order = {"verb": "VERB_REQUEUE", "selector": {"id": job}, "elsewhere": True}
        self.assertEqual(1, int(cluster.ok("/v1/actions", order)["changed"]))

        cluster.await_state(job, "queued")

        self.assertNotIn("leases", list(cluster.ok("/v1/leases", pull)), "it waits for another")


class OnAWorkerTest(WorkerTest):
    @KnownIssue("finally-is-told-of-a-voided-pass", "is told")
    def test_a_finally_script_is_told_that_its_job_was_failed(self) -> None:
        worker, server = self.worker(), self.one.servers["a"]
        tell = f'echo "$SQUALL_OUTCOME" > {self.host.folder}/told'
        job = self.script('echo $$ > "$T/pid"; await go', "--finally", tell)
        (pid,) = until(lambda: self.host.lines("pid"), 60, "the job starts")

        # The command ends after the order, and before its worker can hear of that.
        worker.send(signal.SIGSTOP)
        time.sleep(2)  # A renewal that is under way is answered before the order.
        self.one.ok("/v1/actions", {"verb": "VERB_FAIL", "selector": {"id": job}, "reason": "No"})
        server.send(signal.SIGSTOP)
        (self.host.folder / "go").touch()
        until(lambda: ") Z " in Path(f"/proc/{pid}/stat").read_text(), 60, "the command ends")
        worker.send(signal.SIGCONT)
        until(lambda: not Path("/proc", pid).exists(), 60, "the worker collects it")
        server.send(signal.SIGCONT)

        self.output(job, "failed")
        self.assertEqual(["aborted"], self.host.lines("told"), "the script is told")

    def test_a_retry_that_an_update_gave_resumes_from_the_last_save(self) -> None:
        self.worker("--name=full", "--slots=1")
        self.script('touch "$T/busy"; await never')
        self.await_file("busy")
        self.worker("--name=free", "--slots=1")
        job = self.script("""
            save() { echo $1 > new && mv new "$SQUALL_CHECKPOINT"; }
            [ -e "$T/began" ] && { cat "$SQUALL_CHECKPOINT" >> "$T/resumed"; exit; }
            save early; await go; save last; touch "$T/began"; exit 1""")
        until(lambda: self.one.job(job).get("checkpoint"), 60, "it saves")

        self.one.squall("update", job, "--retries=1")
        time.sleep(15)  # For two renewals, which are how its worker could hear of that.
        (self.host.folder / "go").touch()

        resumed = until(lambda: self.host.lines("resumed"), 120, "it runs again")
        self.assertEqual("last", resumed[0], "it resumes from the last save")

    @KnownIssue("silence-kills-a-save", "its save time")
    def test_the_limit_on_silence_leaves_a_save_its_time(self) -> None:
        self.worker()
        script = """
            [ -e "$T/began" ] && { cat "$SQUALL_CHECKPOINT"; exit 0; }
            trap 'sleep 20; echo saved > new; mv new "$SQUALL_CHECKPOINT"; exit' USR1
            touch "$T/began"; while :; do echo; sleep 0.2; done"""
        job = self.script(script, "--checkpoint-signal=USR1", "--save-time=1m", "--silence=5s")
        self.await_file("began")

        self.one.squall("requeue", job)

        result = until(lambda: self.one.job(job).get("result"), 90, "it ends")
        self.assertEqual("saved\n", result.get("output"), "it gets its save time")

    @KnownIssue("exec-fails-beside-a-user-namespace", "cannot run echo")
    def test_exec_works_beside_a_job_that_has_a_user_namespace_of_its_own(self) -> None:
        self.worker("--job-user=nobody")
        job = self.script("""exec unshare -rn sh -c "touch $T/began; exec sleep 600" """)
        self.await_file("began")

        done = self.one.squall("exec", job, "--", "echo", "hello", check=False)

        self.assertEqual("hello\n", done.stdout, done.stderr)

    @KnownIssue("messages-that-mislead", "no false exit code")
    def test_a_job_that_fails_by_its_report_shows_no_false_exit_code(self) -> None:
        self.worker()
        job = self.script("echo 1..1; echo not ok 1 - crc", "--report=tap:-")
        self.output(job, "failed")

        shown = self.one.squall("status", job).stdout
        self.assertFalse("exit code -1" in shown, "It shows no false exit code")

    @KnownIssue("messages-that-mislead", "claims no override")
    def test_a_rerun_on_another_input_claims_no_override(self) -> None:
        self.one.squall("store", "set", self.host.new_folder("store").as_uri())
        self.worker()
        old, new = (f"--input=fw={self.host.write('fw', build)}" for build in "12")
        sweep = self.script("false", "--array=1", old)
        self.output(f"{sweep}:1", "failed")
        self.output(self.one.squall("rerun", sweep).stdout.strip() + ":1", "failed")

        said = self.one.squall("rerun", sweep, new).stderr

        self.assertFalse("overrides that result" in said, "It claims no override")
