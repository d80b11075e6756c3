"""Jobs that share a setup folder."""

from driver.waiting import until

from faults.workers import WorkerTest


class SetupsTest(WorkerTest):
    def test_a_suite_does_not_pass_because_its_neighbour_always_removes_its_tests(self) -> None:
        self.worker("--slots", 2)
        text = """
            meet() {
                touch "$T/$1-$SQUALL_ATTEMPT-$SQUALL_INDEX"
                for i in $(seq 100); do
                    [ -e "$T/$1-$SQUALL_ATTEMPT-$((3 - SQUALL_INDEX))" ] && break; sleep 0.1
                done
            }
            meet started
            [ "$SQUALL_INDEX" = 2 ] || rm -f "$SQUALL_SETUP_DIR"/*.test
            meet removed
            for test in $(find "$SQUALL_SETUP_DIR" -name '*.test'); do sh $test || exit 1; done"""
        setup = "echo 'echo miscompare; exit 1' > a.test"
        sweep = self.script(text, "--array", "1-2", "--setup", setup)
        self.assertIn("miscompare", self.output(f"{sweep}:2", "failed"))
        self.output(f"{sweep}:1")

    def test_a_suite_does_not_resume_from_a_save_that_it_made_without_its_tests(self) -> None:
        self.worker()
        text = """
            [ -s "$SQUALL_CHECKPOINT" ] && exit
            [ "$SQUALL_ATTEMPT" != 1 ] || rm "$SQUALL_SETUP_DIR/a.test"
            for test in $(find "$SQUALL_SETUP_DIR" -name '*.test'); do sh $test || exit 1; done
            echo done > n; mv n "$SQUALL_CHECKPOINT"
            until [ "$((i += 1))" = 20 ]; do sleep 0.1; done"""
        job = self.script(text, "--setup", "echo 'echo miscompare; exit 1' > a.test")
        self.assertIn("miscompare", self.output(job, "failed"))

    def test_a_job_that_removes_a_file_of_its_setup_soon_saves_again(self) -> None:
        self.worker()
        text = """
            rm "$SQUALL_SETUP_DIR/build.log"; echo step > n; mv n "$SQUALL_CHECKPOINT"
            await end"""
        job = self.script(text, "--setup", "touch build.log")
        until(lambda: "checkpoint" in self.one.job(job), 60, "a save is accepted")
        (self.host.folder / "end").touch()
        self.output(job)
        self.assertFalse(self.one.job(job).get("flaky"))
