"""Jobs with inputs, on a worker whose disk is small or full."""

import os

from driver.waiting import until

from faults.workers import WorkerTest


class RoomTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        self.one.squall("store", "set", self.host.new_folder("store").as_uri())
        self.disk = self.host.new_folder("disk")
        self.host.run("mount", "-t", "tmpfs", "-o", "size=32m", "none", self.disk)
        self.worker("--work-dir", self.disk)

    def input(self, mib: int) -> str:
        file = self.host.new_path("input")
        file.write_bytes(os.urandom(mib << 20))
        return f"--input=in={file}"

    def test_a_job_waits_while_others_leave_no_room_for_its_input(self) -> None:
        self.host.run("fallocate", "-l", "29M", self.disk / "ballast")
        job = self.script("true", self.input(4))

        def has_had_its_chances() -> bool:
            view = self.one.job(job)
            return "result" in view or len(view.get("attempts", [])) > 5

        until(has_had_its_chances, 90, "it ends or goes on")
        (self.disk / "ballast").unlink()
        self.output(job)

    def test_an_input_that_is_larger_than_the_disk_fails_its_job(self) -> None:
        self.assertIn("could not fetch", self.output(self.script("true", self.input(40)), "failed"))

    def test_a_fetch_that_found_the_cache_full_is_no_failed_test(self) -> None:
        self.output(self.script("true", self.input(20)))
        self.output(self.script("exit 77", "--skip-on=77", self.input(20)))

    def test_unused_inputs_give_way_to_a_setup(self) -> None:
        self.output(self.script("true", self.input(20)))
        self.output(self.script("true", "--setup", "head -c 20M /dev/zero > tools"))
