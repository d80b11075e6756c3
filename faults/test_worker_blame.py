"""What a machine's doubts and shutdowns make of its jobs' verdicts."""

import signal

from driver.waiting import until

from faults.workers import WorkerTest

SAVES_ITS_FINDING = """
    [ -s "$SQUALL_CHECKPOINT" ] && exit "$(cat "$SQUALL_CHECKPOINT")"
    code=0; [ "$SQUALL_WORKER" = broken ] && code=1
    echo $code > "$TMPDIR/next"; mv "$TMPDIR/next" "$SQUALL_CHECKPOINT"
    sleep 6; exit $code"""

PASSES_FROM_ITS_SAVE = """
    [ -e "$SQUALL_CHECKPOINT" ] && exit 0
    echo half > "$TMPDIR/next"; mv "$TMPDIR/next" "$SQUALL_CHECKPOINT"; exit 1"""


class RetryTest(WorkerTest):
    def assert_all_pass(self, text: str, slots: int, jobs: int) -> None:
        for _ in range(3):
            self.worker("--slots", slots)
        fleet = "/v1/query/fleet"
        until(lambda: self.one.ok(fleet, {})["total"].get("machines") == 3, 60, "workers connect")
        sweep = self.script(text, "--array", f"1-{jobs}", "--retries", 1)
        waited = self.one.squall("wait", sweep, check=False)
        self.assertEqual(waited.returncode, 0, f"sound jobs failed: {waited.stdout}")

    def test_a_job_that_saves_and_fails_passes_its_retry(self) -> None:
        self.assert_all_pass(
            f"[ $((SQUALL_INDEX % 2)) = 1 ] && exit 0 {PASSES_FROM_ITS_SAVE}", 1, 8
        )

    def test_so_do_many_in_a_row(self) -> None:
        self.assert_all_pass(PASSES_FROM_ITS_SAVE, 8, 24)

    def test_so_do_those_whose_saves_just_fit_the_log_or_go_to_the_store(self) -> None:
        self.one.squall("store", "set", self.host.new_folder("store").as_uri())
        large = "head -c $((1048576 + SQUALL_INDEX % 2)) /dev/zero"
        self.assert_all_pass(PASSES_FROM_ITS_SAVE.replace("echo half", large), 8, 24)


class BlameTest(WorkerTest):
    def test_a_provisional_failure_stands_when_its_machine_leaves(self) -> None:
        self.worker("--slots", 4, "--name", "full")
        self.one.await_state(self.script("await room", "--slots", 4), "running")
        text = """
            [ "$SQUALL_WORKER" = full ] && exit 0
            [ "$SQUALL_ATTEMPT" = 1 ] || await never
            echo data miscompare; exit 3"""
        doubter = self.worker("--slots", 4)
        sweep = self.script(text, "--array", "1-24")
        jobs = [f"{sweep}:{index}" for index in range(1, 25)]

        def doubts(job: str) -> list[tuple[int, str]]:
            return [
                (attempt.get("exitCode"), attempt["detail"])
                for attempt in self.one.job(job).get("attempts", [])
                if attempt.get("outcome") == "OUTCOME_MACHINE_IN_DOUBT"
            ]

        until(lambda: sum(bool(doubts(job)) for job in jobs) >= 4, 90, "failures are handed back")
        self.assertEqual(doubter.stop(signal.SIGTERM), 0)
        (self.host.folder / "room").touch()
        for job in filter(doubts, jobs):
            self.one.await_state(job, "failed")
            self.assertEqual(self.one.job(job)["result"]["output"], "data miscompare\n")
            self.assertEqual(doubts(job), [(3, "data miscompare\n")])

    def test_a_failing_sweep_waits_for_the_full_machine_and_then_ends(self) -> None:
        self.worker("--slots", 64)
        self.one.await_state(self.script("await room", "--slots", 64), "running")
        self.worker("--slots", 8)
        self.output(self.script("true"))
        sweep = self.script('echo >> "$T/runs"; exit 1', "--array", "1-200")
        until(lambda: "no new work" in self.one.squall("fleet").stdout, 60, "it takes no more")
        counts = f"/v1/sweeps/{sweep}"
        self.assertLess(len((self.host.folder / "runs").read_text()), 40)
        (self.host.folder / "room").touch()
        until(lambda: self.one.ok(counts).get("failed") == 200, 60, "all 200 have failed")

    def test_a_second_run_resumes_even_from_a_false_finding(self) -> None:
        """Promise 3 forbids a run from before an accepted checkpoint."""
        self.worker("--name", "broken")
        note = '[ $SQUALL_WORKER = broken ] || echo "had $(cat "$SQUALL_CHECKPOINT")" >> "$T/runs"'
        job = self.script(note + SAVES_ITS_FINDING.replace("sleep 6", "await saved"))
        until(lambda: self.one.job(job).get("checkpoint"), 60, "it has saved")
        self.worker("--label", "sound=yes")
        self.output(self.script("true", "--require", "sound=yes"))
        (self.host.folder / "saved").touch()
        until(lambda: self.one.job(job).get("result"), 120, "it ends")
        self.assertEqual({"had 1"}, set((self.host.folder / "runs").read_text().splitlines()))

    def test_a_failing_sweep_with_a_seed_ends_while_its_setup_fails_elsewhere(self) -> None:
        self.worker("--slots", 4, "--name", "unfit")
        setup = '[ "$SQUALL_WORKER" != unfit ]'
        options = ("--array", "1-50", "--setup", setup, "--env", "SEED={index}")
        sweep = self.one.submitted(*options, "--", "false")
        until(lambda: self.one.job(f"{sweep}:1").get("attempts"), 60, "the setup fails")
        self.worker("--slots", 4)
        counts = f"/v1/sweeps/{sweep}"
        until(lambda: self.one.ok(counts).get("failed") == 50, 60, "all 50 have failed")

    def test_a_broken_machine_is_found_though_its_jobs_save_what_it_got_wrong(self) -> None:
        resumed = '[ -s "$SQUALL_CHECKPOINT" ] && [ "$SQUALL_WORKER" = broken ] && exit 1'
        self.find_broken_machine(resumed + SAVES_ITS_FINDING)

    def test_a_broken_machine_is_found_though_jobs_return_with_no_work_left(self) -> None:
        self.find_broken_machine(SAVES_ITS_FINDING)

    def test_a_broken_machine_is_found_though_jobs_have_a_retry(self) -> None:
        self.find_broken_machine(SAVES_ITS_FINDING, "--retries", 1)

    def test_a_broken_machine_is_found_though_jobs_may_run_only_once(self) -> None:
        self.find_broken_machine('[ "$SQUALL_WORKER" != broken ] && sleep 6', "--at-most-once")

    def find_broken_machine(self, suite: str, *options: object) -> None:
        self.worker("--slots", 12)
        self.worker("--slots", 5, "--name", "broken")
        sweep = self.script(suite, "--array", "1-1000", *options)
        fleet = "/v1/query/fleet"
        until(lambda: self.one.ok(fleet, {})["total"].get("quarantined"), 120, "a quarantine")
        self.assertLess(self.one.ok(f"/v1/sweeps/{sweep}").get("failed", 0), 80)
        [machine] = (
            line for line in self.one.squall("fleet").stdout.splitlines() if "quarantined:" in line
        )
        self.assertIn("broken", machine)
        named = "failed on broken, which was later found broken"
        until(
            lambda: named in self.one.squall("failures", sweep).stdout, 60, "its victims are named"
        )

    def test_a_job_that_reboots_every_machine_fails(self) -> None:
        """The test stands in for the init system, which sends TERM when the job asks."""
        job = self.script('touch "$T/reboot-$SQUALL_ATTEMPT"; await never')
        for attempt in range(1, 7):
            worker = self.worker()
            self.await_file(f"reboot-{attempt}")
            self.assertEqual(worker.stop(signal.SIGTERM), 0)
        self.worker()
        again = self.host.folder / "reboot-7"
        until(lambda: again.exists() or self.one.state(job) == "failed", 90, "it is leased")
        self.assertFalse(again.exists(), "it has shut down six machines, and runs again")

    def test_the_neighbours_of_a_job_that_reboots_machines_pass(self) -> None:
        culprit = self.script('touch "$T/reboot-$SQUALL_ATTEMPT"; await never')
        sweep = self.script("await calm", "--array", "1-3")
        jobs = [f"{sweep}:{index}" for index in (1, 2, 3)]
        for attempt in range(1, 7):
            worker = self.worker("--slots", 4, "--name", "one")
            self.await_file(f"reboot-{attempt}")
            for job in jobs if attempt <= 3 else []:
                self.one.await_state(job, "running")
            self.assertEqual(worker.stop(signal.SIGTERM), 0)
            if attempt == 3:
                (self.host.folder / "calm").touch()
        self.worker("--slots", 4, "--name", "one")
        self.assertIn("6 machines that ran this job were shut down", self.output(culprit, "failed"))
        for job in jobs:
            self.output(job)
