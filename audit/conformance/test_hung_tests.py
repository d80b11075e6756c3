"""Looking into a job that hangs, and ending it."""

import json
import signal

from driver.processes import Process
from driver.waiting import eventually

from audit.conformance.command_case import CommandCase

SECRET = "hunter22"


class HungTestsTest(CommandCase):
    options = ("--workers", "0", "--lease", "10s")

    def setUp(self) -> None:
        super().setUp()
        self.machine = self.add_machine()

    def add_machine(self, *options: str) -> Process:
        name = f"m{len(self.cluster.workers)}"
        options = ("--slots", "2", "--secret", "LICENCE", "--label", f"name={name}", *options)
        machine = self.cluster.add_worker(name, *options, env={"LICENCE": SECRET})
        self.addCleanup(machine.stop, signal.SIGTERM)
        self.here = ("--require", f"name={name}")
        return machine

    def hang(self, first: str = ":", *options: str) -> str:
        """A job that has done something, and now sleeps."""
        text = f"{first}; touch {self.scratch}/$SQUALL_JOB_ID; exec sleep 600"
        job = self.script(text, "--secret", "LICENCE", *self.here, *options)
        self.addCleanup(self.cluster.squall, "cancel", job)
        self.await_file(job)
        return job

    def await_more(self, command: Process) -> None:
        before = len(command.log)
        self.assertTrue(eventually(lambda: len(command.log) > before + 50, 60), command.log)

    def record_of(self, job: str) -> str:
        return str(self.expect(self.user.settle("/v1/query/actions", {"selector": {"id": job}})))

    def token(self, *options: str) -> str:
        name = f"token-{len(options)}"
        return str(json.loads(self.squall("token", "create", name, *options, "--json"))["secret"])

    def test_a_silent_job_times_out_after_its_script_has_seen_it_alive(self) -> None:
        sweep = self.script(
            "for i in 1 2 3 4 5; do echo $i; sleep 1; done; [ {index} = 1 ] || exec sleep 600",
            *("--array", "1-2", "--silence", "3s", "--secret", "LICENCE"),
            *("--on-timeout", "echo it is in $(cat /proc/$SQUALL_PID/comm), with $LICENCE"),
        )
        talking, silent = (job["result"] for job in self.results(sweep, code=1))
        self.assertEqual("OUTCOME_SUCCEEDED", talking["outcome"])
        self.assertEqual("OUTCOME_TIMEOUT", silent["outcome"])
        self.assertIn("it is in sleep, with ***", silent["output"])
        self.assertIn("neither printed nor saved for 3s", silent["output"])

    def test_the_script_runs_at_an_ordinary_timeout_too(self) -> None:
        job = self.script("sleep 600", "--timeout", "1s", "--on-timeout", "echo stacks; exit 3")
        self.assertIn("stacks", self.outputs(job, code=1)[0])

    def test_status_has_live_figures_only_while_it_runs(self) -> None:
        job = self.hang("head -c 200000000 /dev/zero | cksum")
        live = self.status(job)["live"]
        self.assertEqual({"cpuSeconds", "memoryBytes", "silentSeconds"}, set(live))
        self.assertGreater(live["cpuSeconds"], 0)
        self.assertNotIn("live", self.read(job))
        self.squall("cancel", job)
        self.assertNotIn("live", self.status(job))

    def test_a_file_is_read_masked_and_only_from_the_jobs_folder(self) -> None:
        outside = self.file("outside", b"not the job's")
        job = self.hang(f"seq 100000 > sim.log; echo $LICENCE >> sim.log; ln -s {outside} link")
        whole = "".join(f"{i}\n" for i in range(1, 100_001)) + "***\n"
        self.assertEqual(whole, self.squall("logs", job, "--file", "sim.log"))
        self.assertIn(self.squall("logs", job, "--file", "sim.log", "--last", "1K"), whole[-2048:])
        for path in ("link", outside, "../x", "missing", "."):
            self.assertEqual("", self.squall("logs", job, "--file", path, code=2))

    def test_a_followed_file_gives_its_last_lines(self) -> None:
        go = self.scratch / "go"
        text = f"echo a > f; touch {go}.1; until [ -e {go} ]; do sleep 0.1; done; echo b >> f"
        job = self.script(text)
        self.await_file("go.1")
        follower = self.cluster.spawn("follower", "logs", job, "--file", "f", "--follow")
        self.assertTrue(eventually(lambda: follower.log == "a\n", 60), follower.log)
        go.touch()
        self.assertEqual((0, "a\nb\n"), (follower.wait(), follower.log))

    def test_exec_passes_on_input_output_and_exit_code_and_is_on_record(self) -> None:
        job = self.hang("echo here > mark")
        lines = "".join(f"{i}\n" for i in range(50_000))
        text = "cat mark /proc/$SQUALL_PID/comm -; echo $LICENCE >&2; exit 7"
        done = self.cluster.squall("exec", job, "--", "sh", "-c", text, stdin=lines)
        self.assertEqual(
            (7, "here\nsleep\n" + lines, "***\n"), (done.returncode, done.stdout, done.stderr)
        )
        self.assertEqual("@x --help\n", self.squall("exec", job, "--", "echo", "@x", "--help"))
        self.squall("exec", job, "--", "/no/such/program", code=127)
        self.assertIn("echo @x --help", self.record_of(job))

        self.squall("exec", job, "--", "sh", "-c", "kill $SQUALL_PID")
        self.assertTrue(self.results(job, code=1)[0]["result"]["touched"])

    def test_exec_is_confined_as_its_job_is(self) -> None:
        peek = "id; readlink /proc/self/ns/mnt; grep -E '^(Cap|NoNewPrivs)' /proc/self/status"
        job = self.hang(f"({peek}) > seen")
        seen = self.squall("logs", job, "--file", "seen")
        self.assertEqual(seen, self.squall("exec", job, "--", "sh", "-c", peek))

    def test_who_may_look_and_who_may_run(self) -> None:
        job = self.hang("echo x > f", "--queue", "usb")
        for options, read, run in (
            (("--role=read-only",), 3, 3),
            ((), 0, 3),
            (("--may", "exec", "--queue-prefix", "radio"), 3, 3),
            (("--may", "exec", "--queue-prefix=usb"), 0, 0),
        ):
            with self.subTest(options):
                self.assertNotIn("exec", self.record_of(job))
                token = ("--token", self.token(*options))
                self.squall("logs", job, *token, "--file", "f", code=read)
                self.squall("exec", job, *token, "--", "true", code=run)

    def test_a_worker_can_refuse_exec_and_the_job_stays_untouched(self) -> None:
        self.add_machine("--no-exec")
        job = self.hang()
        self.assertIn("--no-exec", self.cluster.squall("exec", job, "--", "true").stderr)
        self.squall("fail", job, "--reason", "hung")
        self.assertFalse(self.results(job, code=1)[0]["result"]["touched"])

    def test_a_command_runs_once_and_loses_nothing_while_each_server_dies(self) -> None:
        job = self.hang()
        go = self.scratch / "go"
        text = f"i=0; until [ -e {go} ]; do echo $((i += 1)); sleep 0.05; done; echo last"
        command = self.cluster.spawn("counter", "exec", job, "--", "sh", "-c", text)
        self.await_more(command)
        for server in self.cluster.servers:
            server.stop()
            self.await_more(command)
            server.start()
            self.assertTrue(self.cluster.await_health(60))
        go.touch()
        self.assertEqual(0, command.wait())
        *numbers, last = command.log.split()
        self.assertEqual(([str(i + 1) for i in range(len(numbers))], "last"), (numbers, last))

    def test_floods_of_output_cost_no_lease(self) -> None:
        job = self.hang()
        flood = ("exec", job, "--", "timeout", "15", "yes")
        floods = [self.cluster.spawn(f"flood{i}", *flood) for i in range(4)]
        for each in floods:
            self.assertEqual(124, each.wait())
        self.assertEqual(
            (1, "JOB_STATE_RUNNING"), (self.read(job)["epoch"], self.read(job)["state"])
        )

    def test_fail_keeps_the_output_runs_finally_and_uses_no_retry(self) -> None:
        job = self.hang(
            "echo stuck",
            "--retries",
            "2",
            "--finally",
            f"echo $SQUALL_OUTCOME > {self.scratch}/how",
        )
        queued = self.submit("--require", "zone=nowhere", "--", "true")
        self.squall("fail", job, code=2)
        self.squall("fail", job, queued, "--reason", "USB deadlock")
        (ended,) = self.results(job, code=1)
        result = ended["result"]
        self.assertEqual((1, "OUTCOME_ABORTED"), (ended["epoch"], result["outcome"]))
        self.assertEqual("stuck\nsquall: failed by admin: USB deadlock\n", result["output"])
        self.assertEqual("aborted\n", (self.scratch / "how").read_text())
        self.assertIn("USB deadlock", self.squall("results", job, "--format", "junit"))
        self.await_state(queued, "queued")
        self.squall("waive", job, "--reason", "known")
        self.squall("wait", job)
