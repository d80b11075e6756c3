"""Jobs in OCI images, from a real registry."""

import shutil
import signal
import sys
from collections.abc import Sequence

from driver.processes import PROJECT, Process
from driver.waiting import until

from faults.images import PROGRAMS, Registry, build
from faults.workers import WorkerTest

NOBODY = ("setpriv", "--reuid", 65534, "--regid", 65534, "--clear-groups")

VIEW = """
    tool; echo $FROM $BOTH
    cat $SQUALL_SETUP_DIR/made
    for path in /gone /etc/debian_version "$1" "$2"; do [ ! -e "$path" ] || echo sees $path; done
    ! touch /version /new 2>/dev/null || echo wrote to the image
    ! ls /proc/[0-9]*/root/etc/debian_version 2>/dev/null
    for folder in . /tmp /dev/shm $TMPDIR $HOME; do touch $folder/file; done
"""

FINALLY = """echo '{"by": "'$(tool)'"}' > $SQUALL_RESULT"""

SAVER = """
    [ ! -e $SQUALL_CHECKPOINT ] || exec cat $SQUALL_CHECKPOINT
    trap 'echo saved > $TMPDIR/new; mv $TMPDIR/new $SQUALL_CHECKPOINT' USR1
    echo ready
    while :; do sleep 0.1; done
"""


class ImagesTest(WorkerTest):
    def setUp(self) -> None:
        if not all(map(shutil.which, PROGRAMS)):
            self.skipTest(f"it needs {', '.join(PROGRAMS)}")
        super().setUp()
        self.registry = Registry(self.host)
        self.image = self.registry.push(build(self.host, "one"))

    def keyed_worker(self, *options: object, under: Sequence[object] = ()) -> Process:
        env = {**self.registry.env, "HOME": str(self.host.folder), "SQUALL_JAVA_OPTS": "-Xmx256m"}
        return self.worker("--work-dir", self.host.folder, *options, under=under, env=env)

    def submit(self, *words: object) -> str:
        ended = self.one.squall("submit", "--image", self.image, *words, env=self.registry.env)
        return ended.stdout.strip()

    def test_a_link_into_the_images_temporary_folders_fails_no_suite(self) -> None:
        self.keyed_worker()
        suite = "mkdir a; (echo 1..1; echo ok) > a/r; touch /tmp/log; ln -s /tmp/log log; "
        suite += "ln -s /tmp/gone gone"
        self.output(self.submit("--report=tap:*/r", "--", "sh", "-ec", suite))
        suite += "; mkdir /var/tmp/d; touch /var/tmp/d/x; ln -s /var/tmp/d d"
        self.output(self.submit("--report=tap:**/r", "--", "sh", "-ec", suite))

    def test_a_report_behind_two_links_or_in_memory_is_not_overlooked(self) -> None:
        self.keyed_worker()
        for folder in ("/tmp/e", "/var/tmp/e", "/dev/shm/e"):
            suite = "(echo 1..1; echo ok) > r; mkdir /tmp/c $0; ln -s /tmp/c c; ln -s $0 c/e; "
            suite += "printf '1..1\\nnot ok\\n' > c/e/r"
            job = self.submit("--report=tap:**/r", "--", "sh", "-ec", suite, folder)
            self.assertIn("c is a link out", self.output(job, "failed"))

    def test_an_image_that_the_machines_policy_rejects_does_not_run(self) -> None:
        policy = self.host.folder / ".config/containers/policy.json"
        policy.parent.mkdir(parents=True)
        policy.write_text('{"default": [{"type": "reject"}]}')
        self.keyed_worker()

        job = self.submit("--", "sh", "-c", "echo ran")

        until(
            lambda: "rejected by policy" in self.one.squall("explain", job).stdout,
            60,
            "explain names the policy",
        )
        self.assertNotIn("result", self.one.job(job))

    def test_a_report_behind_a_link_into_the_images_memory_is_not_overlooked(self) -> None:
        self.keyed_worker()
        sound = "mkdir a; printf '1..1\\nok\\n' > a/r; ln -s /version a/v; ln -s $TMPDIR/no b; "
        hidden = "mkdir /tmp/c; ln -s /tmp/c c; printf '1..1\\nnot ok\\n' > c/r"
        for report in ("--report=tap:*/r", "--report=tap:**/r"):
            self.output(self.submit(report, "--", "sh", "-ec", sound))
            job = self.submit(report, "--", "sh", "-ec", sound + hidden)
            self.assertIn("c is a link out", self.output(job, "failed"))

    def test_every_kind_of_worker_shows_a_job_its_image_and_nothing_else(self) -> None:
        for options, under in (((), ()), (("--job-user=nobody",), ()), ((), NOBODY)):
            worker = self.keyed_worker(*options, under=under)
            job = self.submit(
                *("--env=BOTH=job", "--setup=tool > made", f"--finally={FINALLY}"),
                *("--", "sh", "-ec", VIEW, "-", self.registry.keys, self.one.home),
            )
            self.assertEqual(
                self.output(job).splitlines(),
                ["tool of one", "image job", "tool of one"],
            )
            self.assertEqual(self.one.job(job)["result"]["data"], {"by": "tool of one"})
            self.assertEqual(worker.stop(signal.SIGTERM), 0, worker.log)

    def await_ready(self, job: str) -> None:
        until(lambda: "ready" in self.one.squall("logs", job).stdout, 60, "the job is ready")

    def test_exec_and_files_stay_in_the_image_under_every_kind_of_worker(self) -> None:
        view = "tool; id -u; cat /tmp/mine; [ ! -e /etc/debian_version ]; kill -0 $SQUALL_PID"
        text = f"echo x > /tmp/mine; ln -s /etc/debian_version link; SQUALL_PID=$$; ({view}) > seen"
        for options, under in (((), ()), (("--job-user=nobody",), ()), ((), NOBODY)):
            worker = self.keyed_worker(*options, under=under)
            job = self.submit("--", "sh", "-ec", f"{text}; echo ready; sleep 600")
            self.await_ready(job)
            seen = self.one.squall("logs", job, "--file", "seen").stdout
            self.assertIn("tool of one", seen)
            self.assertEqual(seen, self.one.squall("exec", job, "--", "sh", "-ec", view).stdout)
            refused = self.one.squall("logs", job, "--file", "link", check=False)
            self.assertEqual((2, ""), (refused.returncode, refused.stdout))
            self.one.squall("fail", job, "--reason", "seen")
            self.one.squall("wait", job, check=False)
            self.assertEqual(worker.stop(signal.SIGTERM), 0, worker.log)

    def test_reports_that_a_job_writes_in_its_image_are_read(self) -> None:
        self.keyed_worker("--job-user=nobody")
        script = "echo 1..1 | tee a.tap; echo ok; echo not ok - crc >> a.tap"
        job = self.submit("--report=tap:-", "--report=tap:*.tap", "--", "sh", "-c", script)
        until(lambda: "result" in self.one.job(job), 60, "its result")
        self.assertEqual(self.one.job(job)["state"], "JOB_STATE_FAILED")
        self.assertIn("1 of 2 cases failed: crc", self.one.job(job)["result"]["output"])

    def test_a_tag_is_pinned_and_its_image_is_fetched_once(self) -> None:
        sweep = self.submit("--array=1-8", "--", "sh", "-c", "[ $(cat /version) = one ]")
        self.registry.push(build(self.host, "two"))
        self.worker("--no-confine")
        until(
            lambda: "cannot run images" in self.one.squall("explain", f"{sweep}:1").stdout,
            60,
            "why",
        )
        self.keyed_worker("--slots=4")
        self.one.squall("wait", sweep)
        newer = self.submit("--", "tool")
        self.assertEqual(self.output(newer), "tool of two\n")
        self.registry.process.stop()
        self.one.squall("rerun", sweep, "--state=succeeded", "--wait")

    def test_a_job_waits_for_a_worker_that_can_fetch_its_image(self) -> None:
        self.worker()
        job = self.submit("--", "tool")
        until(
            lambda: "auth" in self.one.squall("explain", job).stdout, 60, "explain names the cause"
        )
        self.keyed_worker()
        self.assertEqual(self.output(job), "tool of one\n")

    def test_saves_limits_and_missing_programs_follow_the_usual_rules(self) -> None:
        worker = self.keyed_worker("--slots=4")
        saver = self.submit("--checkpoint-signal=USR1", "--", "sh", "-c", SAVER)
        slow = self.submit("--timeout=1s", "--", "sleep", "600")
        absent = self.submit("--", "python3")
        self.output(slow, "failed")
        self.assertIn("no such program", self.output(absent, "failed"))
        self.await_ready(saver)
        worker.stop(signal.SIGTERM)
        self.keyed_worker()
        self.assertEqual(self.output(saver), "saved\n")

    def test_an_images_links_lead_nowhere_on_the_machine(self) -> None:
        outside = self.host.new_folder("outside")
        links = f"ln -s {outside} etc; ln -s ../../../../../../../..{outside} var"
        self.image = self.registry.push(build(self.host, "linked", links))
        self.keyed_worker("--job-user=nobody")
        self.assertEqual(self.output(self.submit("--", "tool")), "tool of linked\n")
        self.assertEqual(list(outside.iterdir()), [])

    def test_an_archive_is_shipped_beside_other_inputs(self) -> None:
        self.one.squall("store", "set", f"file://{self.host.new_folder('store')}")
        archive = self.host.folder / "bench.tar"
        source = build(self.host, "archived")
        self.host.run("skopeo", "--insecure-policy", "copy", source, f"oci-archive:{archive}")
        self.image = f"oci-archive:{archive}"
        script = self.host.write("run", "#!/bin/sh\ntool; ls\n")
        script.chmod(0o755)
        job = self.submit("--input", f"run={script}", "--", "./run")
        archive.unlink()
        self.worker()
        self.assertEqual(self.output(job), "tool of archived\nrun\n")

    def archive(self, name: str, more: str = "", *options: str) -> str:
        target = f"oci-archive:{self.host.folder / name}.tar"
        source = build(self.host, name, more)
        self.host.run("skopeo", "--insecure-policy", "copy", *options, source, target)
        return target

    def test_each_rows_image_gets_its_own_setup(self) -> None:
        self.one.squall("store", "set", f"file://{self.host.new_folder('store')}")
        self.archive("good")
        self.image = self.archive("bad").replace("bad.tar", "{fw}.tar")
        check = '[ "$(cat $SQUALL_SETUP_DIR/version)" = "$SQUALL_PARAM_FW" ]'
        sweep = self.submit(
            "--product=fw=good,bad", "--setup=cp /version .", "--", "sh", "-c", check
        )
        self.worker()
        self.one.squall("wait", sweep)

    def test_a_setup_that_fails_in_one_rows_image_holds_no_other_row(self) -> None:
        self.one.squall("store", "set", f"file://{self.host.new_folder('store')}")
        self.archive("good")
        self.image = self.archive("bad").replace("bad.tar", "{fw}.tar")
        sweep = self.submit("--product=fw=bad,good", "--setup=grep good /version", "--", "true")
        self.worker("--slots=1")
        until(lambda: "setup" in self.one.squall("fleet").stdout, 60, "the setup fails")
        until(lambda: self.one.state(f"{sweep}:2") == "succeeded", 15, "the sound row runs")

    def test_layers_in_zstd_are_unpacked(self) -> None:
        self.one.squall("store", "set", f"file://{self.host.new_folder('store')}")
        self.image = self.archive("zstd", "", "--dest-compress-format=zstd")
        self.worker()
        self.assertEqual(self.output(self.submit("--", "tool")), "tool of zstd\n")

    def test_every_job_user_has_a_name_and_reads_the_whole_image(self) -> None:
        more = """
            mkdir -m 750 etc home; echo miscompare > home/test; chmod 600 home/test
            printf app:x:4711:4711::/home:/bin/sh > etc/passwd; chmod 444 etc/passwd
        """
        self.image = self.registry.push(build(self.host, "closed", more))
        for options, under in ((("--job-user=nobody",), ()), ((), NOBODY)):
            worker = self.keyed_worker(*options, under=under)
            job = self.submit("--", "sh", "-ec", "cat /home/*; whoami; id -gn; id -u app")
            self.assertEqual(self.output(job).split(), ["miscompare", "nobody", "nobody", "4711"])
            self.assertEqual(worker.stop(signal.SIGTERM), 0, worker.log)

    def test_no_pass_counts_after_part_of_the_image_was_removed(self) -> None:
        self.keyed_worker()
        suite = "echo ready; [ $SQUALL_ATTEMPT != 1 ] || while [ -e /version ]; do sleep 0.1; done"
        job = self.submit("--", "sh", "-c", suite + "; [ ! -e /version ]")
        self.await_ready(job)
        next(self.host.folder.glob("sq-*/*/setup-*/root/version")).unlink()
        self.output(job, "failed")

    def test_a_fetch_that_stalls_is_given_up(self) -> None:
        job = self.submit("--", "tool")
        self.registry.process.send(signal.SIGSTOP)
        self.keyed_worker()
        until(lambda: "No byte" in self.one.squall("explain", job).stdout, 150, "explain says why")
        self.registry.process.send(signal.SIGCONT)
        self.keyed_worker()
        self.assertEqual(self.output(job), "tool of one\n")

    def test_a_corrupt_archive_is_blamed_on_the_image(self) -> None:
        self.one.squall("store", "set", f"file://{self.host.new_folder('store')}")
        self.image = f"oci-archive:{self.host.write('bench.tar', 'no archive')}"
        job = self.submit("--", "tool")
        self.worker()

        def why() -> str:
            return self.one.squall("explain", job).stdout

        until(lambda: "1 of 1 failed" in why(), 60, "explain names the cause")
        said = why()
        self.assertIn("the image's fetch exited", said)
        self.assertNotIn("setup script", said)

    def test_the_api_takes_only_pinned_images_and_python_pins_them(self) -> None:
        for image in (self.image, "oci-archive:absent", "--help"):
            request = {"jobs": [{"command": ["tool"], "image": image}]}
            self.assertEqual(self.one.settle("/v1/jobs", request).status, 400)
        program = (
            "from squall import *; import sys;"
            " print(Client().submit(JobSpec(['tool'], image=pin_image(sys.argv[1]))))"
        )
        env = {**self.one.env(), **self.registry.env, "PYTHONPATH": f"{PROJECT}/clients/python/src"}
        job = self.host.run(sys.executable, "-Bc", program, self.image, env=env).stdout.strip()
        self.keyed_worker()
        self.assertEqual(self.output(job), "tool of one\n")

    def test_a_tag_that_cannot_be_pinned_is_refused(self) -> None:
        for image, cause in (("debian", "HOST/NAME:TAG"), (self.image + "-x", "manifest unknown")):
            words = ("submit", "--image", image, "--", "true")
            ended = self.one.squall(*words, check=False, env=self.registry.env)
            self.assertEqual((ended.returncode, ended.stdout), (2, ""))
            self.assertIn(cause, ended.stderr)
