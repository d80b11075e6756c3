"""Where jobs work, and what keeps cleaners from their files and them from a cluster's tokens."""

import os
import signal
from pathlib import Path

from driver.processes import SQUALL, Ended, Process
from driver.waiting import until

from faults.workers import WorkerTest

WITHOUT_NAMESPACES = (
    *("unshare", "-Ur", "sh", "-c"),
    *('echo 0 > /proc/sys/user/max_mnt_namespaces && exec "$@"', "sh"),
)
ORDINARY_USER = ("unshare", "--map-user=1000", "--map-group=1000")


class DefaultsTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        self.host.run("mount", "-t", "tmpfs", "none", "/var/lib")
        self.local = f"{self.host.env['TMPDIR']}/cluster"

    def plain_worker(self, *under: str) -> None:
        variables = {**self.one.env(token=self.one.worker_token), "HOME": str(self.host.folder)}
        self.host.spawn(*under, SQUALL, "worker", env=variables)

    def up(self, *options: str) -> Ended:
        options += (f"--dir={self.local}", "--port=7900", "--server-count=1", "--workers=1")
        return self.host.run(*WITHOUT_NAMESPACES, SQUALL, "up", *options, check=False)

    def test_root_works_in_var_lib(self) -> None:
        self.plain_worker()
        self.assertRegex(self.output(self.script("pwd")), "^/var/lib/squall-worker/")

    def test_an_operator_who_vouches_for_a_folder_is_not_warned_of_cleaners(self) -> None:
        worker = self.worker()
        self.output(self.script("true"))
        self.assertNotIn("a cleaner of", worker.log)

    def test_a_user_who_cannot_write_there_works_at_home(self) -> None:
        self.host.run("mount", "-o", "remount,ro", "/var/lib")
        self.plain_worker(*ORDINARY_USER)
        self.assertIn(f"{self.host.folder}/.local/state/squall/", self.output(self.script("pwd")))

    def test_up_needs_leave_to_run_unconfined_and_keeps_work_out_of_tmp(self) -> None:
        refused = self.up()
        self.assertNotEqual(refused.returncode, 0)
        self.assertRegex(refused.stderr, "could read its token.*'squall up'.*--no-confine")

        self.assertEqual(self.up("--no-confine").returncode, 0)
        job = self.host.script('pwd > "$T/where"')
        self.host.run(SQUALL, "submit", f"--cluster={self.local}", "--wait", "--", *job)
        self.assertRegex(self.host.lines("where")[0], "^/var/lib/squall-worker/")


class ProtectionTest(WorkerTest):
    """Mounts spread here as they do under systemd."""

    def setUp(self) -> None:
        super().setUp()
        # This namespace began with the mounts of any other worker on the machine.
        self.others_mounts = Path("/proc/self/mounts").read_text().splitlines()
        self.disk = self.host.new_folder("a disk")
        for folder in ("/var/lib", self.disk):
            self.host.run("mount", "-t", "tmpfs", "none", folder)
            self.host.run("mount", "--make-shared", folder)

    def protected_worker(self, *options: object) -> Process:
        worker = self.worker("--work-dir", self.disk, *options, beside_a_cleaner=True)
        until(lambda: "read-only to cleaners" in worker.log, 60, "the worker has started")
        return worker

    def leftovers(self) -> list[object]:
        mounts = Path("/proc/self/mounts").read_text().splitlines()
        folders = (*self.disk.glob("*/*"), *Path("/var/lib/squall-worker").glob("*/*"))
        return [*folders, *(it for it in mounts if "/sq-0/" in it and it not in self.others_mounts)]

    def test_no_cleaner_takes_a_suites_tests_whatever_it_goes_by(self) -> None:
        # This one's namespace is older than the worker's mounts, as a service's is.
        cleaner = f"""touch waits; until [ -e ready ]; do sleep 0.1; done
            find '{self.disk}' -name '*.test' -delete; touch cleaned"""
        self.host.spawn("unshare", "-m", "--propagation=slave", "sh", "-c", cleaner)
        self.await_file("waits")
        self.protected_worker("--job-user=nobody")
        job = self.script("""
            mkdir src build; echo false | tee src/crc.test > build/crc.test; touch run.log
            touch "$T/ready"; await done; find . -name '*.test' | wc -l
            for test in $(find . -name '*.test'); do sh $test || exit; done""")
        self.await_file("cleaned")
        self.assertEqual(len(list(self.disk.rglob("crc.test"))), 2, "the files lie on that disk")
        for choice in "-name '*.log'", "-path '*/src*'", "-mtime +7", "-mindepth 1":
            self.host.run("sh", "-c", f"find '{self.disk}' {choice} -delete", check=False)
        (self.host.folder / "done").touch()

        self.assertEqual(self.output(job, "failed"), "2\n")
        self.assertEqual(len(self.one.job(job)["attempts"]), 1, "it never had to start again")

    def test_a_job_reads_no_other_jobs_files_by_either_path(self) -> None:
        self.protected_worker("--slots=2")
        self.script('echo key > private; touch "$T/ready"; await never')
        self.await_file("ready")

        search = f"find '{self.disk}' /var/lib/squall-worker -name private"
        self.assertEqual(len(self.host.run("sh", "-c", search).stdout.splitlines()), 2)
        self.assertEqual(self.output(self.script(search)), "")

    def test_no_mount_outlives_a_worker_that_stops_or_is_killed(self) -> None:
        for number in signal.SIGTERM, signal.SIGKILL:
            worker = self.protected_worker()
            self.output(self.script("true", "--setup=touch cached"))
            os.kill(worker.pid, number)
            until(lambda: not self.leftovers(), 60, "its folder and mounts have gone")

    def test_the_next_worker_clears_up_after_one_that_died_with_its_watchdog(self) -> None:
        living, dead = self.protected_worker("--label=lives=1"), self.protected_worker()
        for pid in (*self.children(dead), dead.pid):
            os.kill(pid, signal.SIGKILL)
        until(lambda: not dead.running, 60, "it has died")
        self.assertEqual(len(self.leftovers()), 8)

        successor = self.protected_worker()

        self.assertEqual(len(self.leftovers()), 8)
        self.output(self.script("touch file", "--require=lives=1"))
        for worker in living, successor:
            os.kill(worker.pid, signal.SIGTERM)
        until(lambda: not self.leftovers(), 60, "their folders and mounts have gone")

    def test_a_worker_that_cannot_protect_its_folder_refuses_until_the_operator_vouches(
        self,
    ) -> None:
        for under, why in (
            (ORDINARY_USER, "not root"),
            (("setpriv", "--bounding-set=-sys_admin"), "may not mount"),
            (("unshare", "-m", "--propagation=slave"), "its mounts do not leave"),
        ):
            worker = self.worker("--work-dir", self.disk, under=under, beside_a_cleaner=True)
            until(lambda it=worker: not it.running, 60, "it has refused")  # type: ignore[misc]
            self.assertRegex(worker.log, f"cannot protect.*{why}.*--no-cleaner")
            self.assertEqual(self.leftovers(), [])

        self.worker(
            "--work-dir", self.disk, "--no-cleaner", under=ORDINARY_USER, beside_a_cleaner=True
        )
        self.assertIn(str(self.disk), self.output(self.script("pwd")))
