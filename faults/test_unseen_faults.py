"""Wrong verdicts of which nothing that a worker or a server can see shows the cause."""

import os
import time

from faults.workers import WorkerTest


class UnseenFaultTest(WorkerTest):
    def verdict(self, job: str) -> str:
        self.one.squall("wait", job, "--timeout", "90s", check=False)
        self.assertIn(state := self.one.state(job), ("succeeded", "failed"))
        return state

    def test_a_failure_stands_if_its_cause_came_and_went_unseen(self) -> None:
        share = self.host.new_folder("share")
        self.host.run("mount", "-t", "tmpfs", "-o", "size=1m", "none", share)
        self.host.run("fallocate", "-l", "1M", share / "ballast")
        self.worker()
        job = self.script(f"""
            echo data > {share}/image; code=$?
            touch "$T/written"; await freed; exit $code""")
        self.await_file("written")
        (share / "ballast").unlink()
        (self.host.folder / "freed").touch()

        self.assertEqual(self.verdict(job), "failed")

    def test_a_flaky_test_that_failed_beside_a_full_share_has_failed(self) -> None:
        share = self.host.new_folder("share")
        self.host.run("mount", "-t", "tmpfs", "-o", "size=1m", "none", share)
        self.host.run("fallocate", "-l", "1M", share / "ballast")
        self.worker()
        job = self.script(f"""
            echo data > {share}/log; [ -e "$T/written" ]; code=$?
            touch "$T/written"; await freed; exit $code""")
        self.await_file("written")
        (share / "ballast").unlink()
        (self.host.folder / "freed").touch()

        self.assertEqual(self.verdict(job), "failed")

    def test_a_report_that_the_job_copies_anew_is_believed(self) -> None:
        old = self.host.write("old.xml", '<testsuite><testcase name="boot"/></testsuite>')
        self.worker()
        job = self.script(f"cp {old} report.xml", "--report", "junit:report.xml")

        self.assertEqual(self.verdict(job), "succeeded")

    def test_a_job_that_copies_a_fixed_report_once_its_test_has_passed_passes(self) -> None:
        fixed = self.host.write("old.xml", '<testsuite><testcase name="boot"/></testsuite>')
        self.worker()
        job = self.script(f"[ 1 = 1 ] && cp {fixed} report.xml", "--report", "junit:report.xml")

        self.assertEqual(self.verdict(job), "succeeded")

    def test_a_job_that_copies_a_dated_report_of_its_files_fails(self) -> None:
        now = time.strftime("%Y-%m-%dT%H:%M:%S")
        text = f'<testsuite timestamp="{now}"><testcase name="boot"/></testsuite>'
        self.worker()
        old = self.host.write("old", text)
        job = self.script(f"cp {old.name} r.xml", "--file", old, "--report", "junit:r.xml")

        self.assertIn("is a copy", self.output(job, "failed"))

    def test_two_jobs_may_use_one_name_in_their_temporary_folders(self) -> None:
        self.worker("--slots", 2)
        self.script('mkdir "$TMPDIR/board.lock" && touch "$T/locked"; await never')
        self.await_file("locked")

        said = self.output(self.script('mkdir "$TMPDIR/board.lock" && echo mine; true'))

        self.assertIn("mine", said)

    def finds_its_build_current(self, source_age_s: int, build: str) -> bool:
        """As make would judge it."""
        source = self.host.write("main.c", "")
        os.utime(source, (time.time() - source_age_s,) * 2)
        self.worker()
        script = f'{build}; if [ "$T/built" -nt {source.name} ]; then echo current; fi'
        job = self.script(script, "--file", source)
        return "current" in self.output(job)

    def test_a_shipped_source_is_newer_than_a_build_of_other_sources(self) -> None:
        (self.host.folder / "built").touch()
        self.assertFalse(self.finds_its_build_current(600, "true"), "the source is not built")

    def test_a_build_is_newer_than_a_source_from_a_clock_that_is_ahead(self) -> None:
        is_current = self.finds_its_build_current(-600, 'touch "$T/built"')
        self.assertTrue(is_current, "it is built for ever")

    def test_a_stale_build_that_is_shipped_stays_stale_beside_a_file_or_an_input(self) -> None:
        self.one.squall("store", "set", f"file://{self.host.new_folder('store')}")
        self.worker()
        old, new = self.host.write("old", ""), self.host.write("new", "")
        for ahead_s in -600, 600:
            os.utime(old, (time.time() + ahead_s - 60,) * 2)
            os.utime(new, (time.time() + ahead_s,) * 2)
            for given in (
                (f"--file={old}", f"--file={new}"),
                (f"--file={old}", f"--input={new.name}={new}"),
                (f"--input={old.name}={old}", f"--file={new}"),
            ):
                self.output(self.script(f"[ {new.name} -nt {old.name} ]", *given))

    def test_a_shipped_report_that_is_copied_with_its_time_passes_no_job(self) -> None:
        old = self.host.write("old", '<testsuite><testcase name="boot"/></testsuite>')
        os.utime(old, (time.time() - 600,) * 2)
        self.worker()
        for copy in (
            f"cp -p {old.name} r.xml",
            f"tar cf - {old.name} | tar xf - --xform 's/.*/r.xml/'",
        ):
            job = self.script(copy, "--file", old, "--report", "junit:r.xml")
            self.output(job, "failed")
