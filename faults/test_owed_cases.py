"""A failed case is owed until it passes, with the reports of pytest, bats and GoogleTest."""

import itertools
import json
import signal

from faults.workers import WorkerTest

# Each suite has a case that passes, one that does as $DO says, and one that is always skipped.
PYTEST = """
import os, pathlib, time, pytest
do = os.environ["DO"]
if do == "setup": raise ImportError("no driver")
def test_host(): pass
def test_crc():
    if do == "skip": pytest.skip("no board")
    if do == "crash": os.abort()
    if do == "wait": pathlib.Path(os.environ["MARK"]).touch(); time.sleep(300)
    assert do == "pass"
@pytest.mark.skip
def test_radio(): pass
"""
BATS = """
setup_file() { [ "$DO" != setup ]; }
@test host { :; }
@test crc {
  case $DO in
    skip) skip "no board" ;;
    crash) kill -KILL $$ ;;
    wait) touch "$MARK"; sleep 300 ;;
    *) [ "$DO" = pass ] ;;
  esac
}
@test radio { skip; }
"""
GOOGLETEST = """
#include <gtest/gtest.h>
static const std::string what = getenv("DO");
struct Board : testing::Test { static void SetUpTestSuite() { ASSERT_NE(what, "setup"); } };
TEST(Host, host) {}
TEST_F(Board, crc) {
  if (what == "skip") GTEST_SKIP();
  if (what == "crash") abort();
  if (what == "wait") { fclose(fopen(getenv("MARK"), "w")); sleep(300); }
  ASSERT_EQ(what, "pass");
}
TEST(Radio, radio) { GTEST_SKIP(); }
"""
FIRST_OR_LATER = """
    export MARK="$T/waits-$SQUALL_PARAM_TOOL" DO=$SQUALL_PARAM_THEN
    mkdir "$T/$SQUALL_PARAM_TOOL-$SQUALL_PARAM_FIRST-$DO" 2>/dev/null && DO=$SQUALL_PARAM_FIRST
"""
TOOLS = {
    "pytest": (
        "junit:r.xml",
        "/usr/bin/python3 -B -m pytest -q -p no:cacheprovider --junitxml=r.xml $T/test_board.py",
    ),
    "bats": ("tap:-", "bats --tap $T/board.bats"),
    "gtest": ("junit:r.xml", "$T/board --gtest_output=xml:r.xml"),
}


class OwedCasesTest(WorkerTest):
    def write_suites(self) -> None:
        (self.host.folder / "test_board.py").write_text(PYTEST)
        (self.host.folder / "board.bats").write_text(BATS)
        source = self.host.write("board.cc", GOOGLETEST)
        self.host.run("g++", source, "-o", self.host.folder / "board", "-lgtest_main", "-lgtest")

    def sweep(self, tool: str, first: str, then: str, *options: object) -> str:
        report, command = TOOLS[tool]
        columns = (f"tool={tool}", f"first={first}", f"then={then}")
        products = itertools.chain.from_iterable(("--product", it) for it in columns)
        return self.script(FIRST_OR_LATER + command, "--report", report, *products, *options)

    def ends(self, sweep: str) -> dict[tuple[str, str], tuple[str, bool]]:
        """Each job's state and flakiness, by what its first run and the later ones did."""
        self.one.squall("wait", sweep, "--with-reruns", "--timeout", "100s", check=False)
        jobs = self.one.ok("/v1/query/list", {"selector": {"id": sweep, "withReruns": True}})
        return {
            (job["params"]["first"], job["params"]["then"]): (job["state"], job["flaky"])
            for job in jobs["jobs"]
        }

    def test_a_retry_passes_only_if_it_runs_what_failed(self) -> None:
        self.write_suites()
        self.worker("--slots", 4)
        options = ("--retries", 1, "--may-skip", "*radio")
        sweeps = {it: self.sweep(it, "fail,crash,setup", "pass,skip", *options) for it in TOOLS}

        for tool, sweep in sweeps.items():
            for (first, then), end in self.ends(sweep).items():
                # A module that could not be imported is cleared by any pass in it.
                passes = then == "pass" or (tool, first) == ("pytest", "setup")
                state = "JOB_STATE_SUCCEEDED" if passes else "JOB_STATE_FAILED"
                self.assertEqual(end, (state, passes), (tool, first, then))

    def test_after_a_crash_a_rerun_is_told_which_skip_to_declare(self) -> None:
        self.write_suites()
        self.worker()
        sweep = self.sweep("pytest", "crash", "pass")
        self.output(f"{sweep}:1", "failed")

        plain = self.one.squall("rerun", sweep).stdout.strip()
        self.assertRegex(self.output(f"{plain}:1", "failed"), "test_radio.*--may-skip")
        declared = self.one.squall("rerun", sweep, "--may-skip", "*.test_radio").stdout.strip()
        self.output(f"{declared}:1")

    def test_a_reclaim_neither_fails_nor_marks_a_sound_suite(self) -> None:
        self.write_suites()
        worker = self.worker("--slots", 3)
        sweeps = [self.sweep(tool, "wait", "pass") for tool in TOOLS]
        for tool in TOOLS:
            self.await_file(f"waits-{tool}")

        worker.send(signal.SIGTERM)
        worker.wait()
        self.worker("--slots", 3)

        for sweep in sweeps:
            self.assertEqual(self.ends(sweep), {("wait", "pass"): ("JOB_STATE_SUCCEEDED", False)})

    def test_a_standing_skip_lets_no_broken_machine_fail_a_sound_job(self) -> None:
        self.worker("--slots", 2, "--pass-env", "BROKEN", env={"BROKEN": "yes"})
        self.worker("--slots", 2)
        self.worker("--slots", 2)
        suite = """
            [ -z "$BROKEN" ] || kill -ILL $$
            sleep 1; printf '1..2\\nok - crc\\nok - radio # SKIP\\n'"""

        sweep = self.script(suite, "--array=1-24", "--report=tap:-", "--may-skip=radio")

        self.one.squall("wait", sweep, "--timeout", "100s")

    def test_jobs_with_no_skip_convict_the_machine_for_those_with_an_undeclared_one(self) -> None:
        self.worker("--slots", 2, "--pass-env", "BROKEN", env={"BROKEN": "yes"})
        self.worker("--slots", 2)
        self.worker("--slots", 2)
        suite = """
            [ -z "$BROKEN" ] || kill -ILL $$
            sleep 1; printf '1..2\\nok - crc\\n'
            [ $((SQUALL_INDEX % 3)) = 0 ] && echo 'ok - radio # SKIP' || echo ok - radio"""

        sweep = self.script(suite, "--array=1-36", "--report=tap:-")

        self.one.squall("wait", sweep, "--timeout", "100s")

    def test_a_reclaim_fails_no_suite_that_writes_a_placeholder(self) -> None:
        worker = self.worker()
        suite = """
            echo '<testsuite><testcase name="a.missing_result"><error/></testcase>' > r.xml
            echo '</testsuite>' >> r.xml
            [ -e "$T/began" ] || { touch "$T/began"; sleep 300; }
            sleep 1
            echo '<testsuite><testcase name="crc"/></testsuite>' > r.xml"""
        job = self.script(suite, "--report=junit:r.xml")
        self.await_file("began")

        worker.send(signal.SIGTERM)
        worker.wait()
        self.worker()

        self.output(job)
        self.assertFalse(self.one.job(job)["flaky"])

    def test_a_skip_clears_no_failure_that_a_full_disk_hid(self) -> None:
        disk = self.host.new_folder("disk")
        self.host.run("mount", "-t", "tmpfs", "-o", "size=600m", "none", disk)
        worker = self.worker("--work-dir", disk)
        suite = """
            echo 1..2
            if [ -e "$T/failed" ]; then echo 'ok 1 - crc # SKIP'; echo ok 2 - adc; exit; fi
            cat /dev/zero > ballast
            seq -f '# noise %g' 50000; echo not ok 1 - crc; touch "$T/failed"; sleep 300"""
        job = self.script(suite, "--report=tap:-")
        self.await_file("failed")

        worker.send(signal.SIGTERM)
        worker.wait()
        self.worker()

        self.assertIn("lost output", self.output(job, "failed"))

    def test_an_export_has_the_stored_cases_of_a_failed_attempt(self) -> None:
        self.one.squall("store", "set", f"file://{self.host.new_folder('store')}")
        self.worker()
        suite = """
            echo 1..1002; seq -f 'ok - block %g' 1000; echo not ok - known
            if [ "$SQUALL_ATTEMPT" = 1 ]; then echo "$CRC - crc"; else echo 'ok - crc # SKIP'; fi"""
        options = ("--array=1-1", "--report=tap:-", "--retries=1")
        good = self.script(suite, *options, "--env=CRC=ok")
        bad = self.script(suite, *options, "--env=CRC=not ok")
        record = self.host.folder / "good.jsonl"
        self.output(f"{good}:1", "failed")
        self.output(f"{bad}:1", "failed")
        self.one.squall("export", good, "--out", record)

        self.one.squall("compare", record, good)
        for old in (record, good):
            said = json.loads(self.one.squall("compare", old, bad, "--json", check=False).stdout)
            self.assertEqual(
                [(it["name"], it["old"], it["new"]) for it in said["newFailures"]],
                [("crc", "passed", "failed")],
            )
