"""Jobs with inputs, on a worker whose disk is small or full."""

import os
import signal

from driver.waiting import until

from faults.workers import WorkerTest


class RoomTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        self.store = self.host.new_folder("store")
        self.one.squall("store", "set", self.store.as_uri())
        self.disk = self.host.new_folder("disk")
        self.host.run("mount", "-t", "tmpfs", "-o", "size=32m", "none", self.disk)
        self.only_worker = self.worker(
            "--work-dir", self.disk, "--slots=1", under=("unshare", "-m")
        )

    def input(self, mib: int) -> str:
        file = self.host.new_path("input")
        file.write_bytes(os.urandom(mib << 20))
        return f"--input=in={file}"

    def test_a_job_with_an_input_waits_while_the_disk_is_full(self) -> None:
        self.check_job_waits_beside("32200K")

    def test_a_job_waits_while_others_leave_no_room_for_its_input(self) -> None:
        self.check_job_waits_beside("29M")

    def test_an_input_that_fits_beside_no_machines_system_holds_up_no_other_job(self) -> None:
        self.host.run("fallocate", "-l", "29M", self.disk / "system")
        waiting = self.script("true", self.input(4))
        until(lambda: len(self.one.job(waiting).get("attempts", [])) > 2, 60, "it is tried again")
        self.output(self.script("true"))
        self.output(self.script("true", self.input(1)))

        view = self.one.job(waiting)
        self.assertNotIn("result", view)
        self.assertEqual("CAUSE_NO_ROOM", view["attempts"][0]["cause"])
        self.assertIn("too little disk space", view["attempts"][0]["detail"])

    def check_job_waits_beside(self, ballast: str) -> None:
        self.host.run("fallocate", "-l", ballast, self.disk / "ballast")
        job = self.script("true", self.input(4))
        self.await_its_chances(job)
        (self.disk / "ballast").unlink()
        self.output(job)

    def test_an_input_that_is_larger_than_the_disk_fails_its_job(self) -> None:
        self.assertIn("could not fetch", self.output(self.script("true", self.input(40)), "failed"))

    def test_copies_of_an_input_leave_room_for_the_jobs_that_read_them(self) -> None:
        self.only_worker.stop(signal.SIGTERM)
        self.worker("--work-dir", self.disk, "--slots=6")
        script = 'echo >> "$T/began"; await go; head -c 4M /dev/zero > scratch'
        sweep = self.script(script, "--array=1-6", "--at-most-once", self.input(5))
        jobs = [f"{sweep}:{index}" for index in range(1, 7)]

        def have_all_been_tried() -> bool:
            attempts = (self.one.job(job).get("attempts", [{}]) for job in jobs)
            return len(self.host.lines("began")) + sum("cause" in it[0] for it in attempts) >= 6

        until(have_all_been_tried, 90, "each job has begun, or was handed back")
        (self.host.folder / "go").touch()

        for job in jobs:
            self.output(job)

    def test_a_fetch_that_found_the_cache_full_is_no_failed_test(self) -> None:
        self.output(self.script("true", self.input(20)))
        self.output(self.script("exit 77", "--skip-on=77", self.input(20)))

    def test_unused_inputs_give_way_to_a_setup(self) -> None:
        self.output(self.script("true", self.input(20)))
        self.output(self.script("true", "--setup", "head -c 20M /dev/zero > tools"))

    def test_no_job_is_failed_for_the_room_that_waiting_outputs_take(self) -> None:
        inside = ("nsenter", "--mount", f"--target={self.only_worker.pid}")
        self.output(self.script("true"))
        self.host.run(*inside, "mount", "-t", "tmpfs", "none", self.store)
        self.script("head -c 20M /dev/zero > out; touch $T/made", "--output=out", "--at-most-once")
        self.await_file("made")

        job = self.script("head -c 20M /dev/zero > scratch")
        self.await_its_chances(job)
        self.host.run(*inside, "umount", "--lazy", self.store)
        self.output(job)

    def await_its_chances(self, job: str) -> None:
        def has_had_them() -> bool:
            view = self.one.job(job)
            return "result" in view or len(view.get("attempts", [])) > 5

        until(has_had_them, 90, "it ends or goes on")
