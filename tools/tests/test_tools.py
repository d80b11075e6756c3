"""Slurm's scripts, webhooks and the real Snakemake, on real clusters."""

import base64
import contextlib
import hmac
import http.server
import json
import os
import queue
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path

from driver.processes import SQUALL

from clusters import local_cluster
from squall import Client, DeniedError, Job, JobSpec, Selection, State

SNAKEFILE = """
rule all:
    input: expand("out/{n}", n=range(3))

rule write:
    output: "out/{n}"
    resources: squall_queue="flow", mem_mb=500, runtime=5
    shell: "echo part > {output}; until [ -e go ]; do sleep 0.1; done; echo $LAST_WORD >> {output}"
"""

SBATCH = """#!/bin/bash
#SBATCH --array=0-4:2 -c 2 --job-name=fw
#SBATCH --output="%x %2a.out" --error=%A_%a.err
PATH=/usr/bin:/bin  # As a login shell sets it.
srun -n 1 --cpu-bind=cores echo $SLURM_ARRAY_TASK_ID/$SLURM_ARRAY_TASK_COUNT $SLURM_CPUS_PER_TASK $1
echo "$SLURM_JOB_ID" >&2
[ $SLURM_ARRAY_TASK_ID != 2 ] || exit 3
[ $SLURM_ARRAY_TASK_ID != 4 ] || srun -n 2 true
touch "ended-$SLURM_ARRAY_TASK_ID"
"""


class SbatchTest(unittest.TestCase):
    def test_an_array_runs_as_under_slurm_and_an_srun_that_cannot_fails_its_job(self) -> None:
        with (
            tempfile.TemporaryDirectory() as name,
            local_cluster("--server-count=1", "--workers=1", "--slots=6") as cluster,
            cluster.client() as client,
        ):
            Path(name, "job.sbatch").write_text(SBATCH)
            command = [str(SQUALL), "submit", f"--cluster={cluster.folder}", "--wait"]
            command += ["--export=ALL", f"--sbatch={name}/job.sbatch", f"--cwd={name}", "quick"]
            sweep = subprocess.run(
                command, stdout=subprocess.PIPE, text=True, check=False
            ).stdout.strip()

            codes = {job.index: job.result.exit_code for job in client.results(sweep) if job.result}
            self.assertEqual({0: 0, 2: 3, 4: 137}, codes)
            self.assertEqual(["ended-0"], [it.name for it in Path(name).glob("ended-*")])
            self.assertIn("cannot honour", client.logs(f"{sweep}:4"))
            self.assertEqual("2/3 2 quick\n", Path(name, "fw 02.out").read_text())
            number = int(Path(name, f"{sweep}_2.err").read_text())
            self.assertEqual(f"0/3 2 quick\n{number - 2}\n", client.logs(f"{sweep}:0"))

    def test_a_call_of_slurm_that_no_text_shows_ends_its_job(self) -> None:
        script = "#!/bin/sh\n$SQUALL_PARAM_CALL\ntrue\n"
        calls = {
            "sbatch next.sh": False,
            "scontrol requeue 1": False,
            "scontrol -d show job 1": True,
            "sbatch --version": True,
            "salloc --help": True,
        }
        with (
            tempfile.TemporaryDirectory() as name,
            local_cluster("--server-count=1", "--workers=1", "--slots=6") as cluster,
            cluster.client() as client,
        ):
            Path(name, "job").write_text(script)
            command = [str(SQUALL), "submit", f"--cluster={cluster.folder}"]
            command += ["--export=ALL", f"--sbatch={name}/job", "--product=call=" + ",".join(calls)]
            sweep = subprocess.check_output(command, text=True).strip()
            client.wait(sweep)

            passed = [job.state is State.SUCCEEDED for job in client.results(sweep)]
            self.assertEqual(list(calls.values()), passed)
            self.assertIn("--sbatch-ignore sbatch", client.logs(f"{sweep}:1"))

    def test_a_script_tests_the_build_that_it_would_under_slurm(self) -> None:
        scripts = {
            "module load candidate 2>/dev/null; true": False,
            "module purge 2>/dev/null || true": True,
            "use_build candidate; true": False,
            "module() { :; }; module load candidate": True,
            "no-such-tool; [ $? = 127 ]": True,
            '[ "$(simulator)" = candidate ]': True,
            'cd build; PATH=/usr/bin:/bin; [ "$(srun simulator)" = candidate ]': True,
            "echo FAIL; ! grep -q FAIL slurm-${SLURM_ARRAY_JOB_ID}_7.out": False,
            '[ "$(printenv FW)" = "it\'s new" ] && [ "$TMPDIR" != /var/tmp ]': True,
            "((SLURM_JOB_ID > 0 && SLURM_JOB_ID < 2**31))": True,
            'set -u; : "$SLURM_SUBMIT_HOST $SLURM_JOB_PARTITION $SLURM_TOPOLOGY_ADDR"': True,
            "((SLURM_JOB_END_TIME - SLURM_JOB_START_TIME == 600))": True,
        }
        with (
            tempfile.TemporaryDirectory() as name,
            local_cluster("--server-count=1", "--workers=1", "--slots=6") as cluster,
            cluster.client() as client,
        ):
            Path(name, "build").mkdir()
            Path(name, "build/simulator").write_text("#!/bin/sh\necho candidate\n")
            Path(name, "build/simulator").chmod(0o755)
            cases = "".join(f"{i}) {text} ;;\n" for i, text in enumerate(scripts))
            Path(name, "job").write_text(f"#!/bin/bash\ncase $SLURM_ARRAY_TASK_ID in\n{cases}esac")
            command = [str(SQUALL), "submit", f"--cluster={cluster.folder}", "--array=0-11"]
            command += ["--timeout=10m"]
            command += ["--export=ALL", f"--sbatch={name}/job", f"--cwd={name}"]
            here = {
                "PATH": f"{name}/build:{os.environ['PATH']}",
                "FW": "it's new",
                "TMPDIR": "/var/tmp",
                "BASH_FUNC_use_build%%": "() { :; }",
            }
            sweep = subprocess.check_output(command, text=True, env=os.environ | here).strip()
            client.wait(sweep)

            passed = [job.state is State.SUCCEEDED for job in client.results(sweep)]
            self.assertEqual(list(scripts.values()), passed)
            self.assertIn("--sbatch-ignore module", client.logs(f"{sweep}:0"))

    def test_a_helper_finds_the_output_where_slurm_writes_it(self) -> None:
        with (
            tempfile.TemporaryDirectory() as name,
            local_cluster("--server-count=1", "--workers=1", "--slots=6") as cluster,
            cluster.client() as client,
        ):
            Path(name, "helper").write_text('grep -q "$1" "$(eval echo "$LOG")"')

            def submit(header: str, log: str, text: str, *options: str) -> str:
                Path(name, "job").write_text(f"#!/bin/sh\n#SBATCH {header}\n{text}\n")
                command = [str(SQUALL), "submit", f"--cluster={cluster.folder}", *options]
                command += ["--export=NONE", f"--env=LOG={log}", f"--sbatch={name}/job"]
                return subprocess.check_output(command, text=True).strip()

            text = f"echo FAIL; sh {name}/helper FAIL"
            for header, log, *options in (
                ("", "slurm-$SLURM_JOB_ID.out"),
                ("", "slurm-$SLURM_JOB_ID.out", f"--cwd={name}"),
                ("-e errors", "slurm-$SLURM_JOB_ID.out", "--product=x=1"),
                ("-a 3", 'slurm-"$SLURM_ARRAY_JOB_ID"_3.out', f"--cwd={name}"),
                ("-o logs/own", "logs/own"),
            ):
                submitted = submit(header, log, text, *options)
                client.wait(submitted)
                (job,) = client.results(submitted)
                self.assertEqual((State.SUCCEEDED, "FAIL\n"), (job.state, client.logs(job.id)))

            running = submit("", "", "echo begun; sleep 600")
            deadline = time.monotonic() + 60
            while "begun" not in client.logs(running):
                self.assertLess(time.monotonic(), deadline, "a running job shows no output")
                time.sleep(0.2)

    def test_no_directive_for_files_changes_a_verdict(self) -> None:
        scripts = {
            "sleep 99 & trap '' TERM; kill 0": True,
            "kill $$; sleep 5": False,
            ". ./all-tasks": False,
            ". ./one-task": True,
            "srun -n 1 $(true)": False,
        }
        headers = ("", "-o shared.txt", "-o %j.out -e %j.err", "-e %j.err --open-mode=append")
        with (
            tempfile.TemporaryDirectory() as name,
            local_cluster("--server-count=1", "--workers=1", "--slots=6") as cluster,
            cluster.client() as client,
        ):
            Path(name, "all-tasks").write_text("unset SLURM_TASK_PID; srun -N 1 true || true")
            Path(name, "one-task").write_text("srun -n 1 sh -c '[ $SLURM_NTASKS = 1 ]'")
            cases = "".join(f"{i}) {text} ;;\n" for i, text in enumerate(scripts))

            def run(header: str, text: str, *options: str) -> list[Job]:
                Path(name, "job").write_text(f"#!/bin/bash\n#SBATCH {header}\n{text}\n")
                command = [str(SQUALL), "submit", f"--cluster={cluster.folder}", *options]
                command += ["--export=ALL", f"--sbatch={name}/job", f"--cwd={name}"]
                submitted = subprocess.check_output(command, text=True).strip()
                client.wait(submitted)
                return list(client.results(submitted))

            for header in headers:
                text = f"case $SLURM_ARRAY_TASK_ID in\n{cases}esac"
                jobs = run(f"-a 0-4 -n 2 {header}", text)
                passed = [job.state is State.SUCCEEDED for job in jobs]
                self.assertEqual(list(scripts.values()), passed, header)
            search = "seq 20000; echo FAIL; ! grep -q FAIL $SLURM_ARRAY_TASK_ID-*"
            jobs = run("-a 1-30 -o %a-own.log", search) + run("-o /dev/full", "echo lost")
            self.assertEqual({State.FAILED}, {job.state for job in jobs})
            for word in ("first", "second"):
                (job,) = run("-o steps.log --open-mode=append", f"echo {word}")
                self.assertEqual(f"{word}\n", client.logs(job.id))

    def test_a_secret_is_masked_wherever_the_output_is_cut(self) -> None:
        script = "#!/bin/sh\n#SBATCH -o %j.out\nyes $KEY | head -n 1999\n"
        with (
            tempfile.TemporaryDirectory() as name,
            local_cluster("--server-count=1", "--workers=0") as cluster,
            cluster.client() as client,
            contextlib.ExitStack() as running,
        ):
            command = [str(SQUALL), "worker", "--secret=KEY", f"--work-dir={name}/work"]
            command += ["--no-cleaner", f"--servers={cluster.urls[0]}"]
            env = {"KEY": "a-made-up-licence-key", "SQUALL_TOKEN": cluster.worker_token}
            worker = running.enter_context(subprocess.Popen(command, env=os.environ | env))
            running.callback(worker.terminate)
            Path(name, "job").write_text(script)
            command = [str(SQUALL), "submit", f"--cluster={cluster.folder}", "--wait"]
            command += ["--export=ALL", f"--sbatch={name}/job", f"--cwd={name}", "--secret=KEY"]
            job = subprocess.check_output(command, text=True).strip()

            self.assertTrue(client.logs(job).startswith("***\n" * 1999))


class Receiver(http.server.BaseHTTPRequestHandler):
    status = 503
    posts: queue.Queue[tuple[int, dict[str, str], bytes]] = queue.Queue()

    def do_POST(self) -> None:
        status, body = self.status, self.rfile.read(int(self.headers["Content-Length"]))
        self.posts.put((status, dict(self.headers), body))
        self.send_response_only(status)
        self.end_headers()


class WebhookTest(unittest.TestCase):
    def test_signed_events_outlive_the_server_that_was_sending_them(self) -> None:
        with (
            http.server.ThreadingHTTPServer(("127.0.0.1", 0), Receiver) as receiver,
            contextlib.ExitStack() as serving,
            local_cluster("--workers=1", "--slots=4") as cluster,
            cluster.client() as client,
        ):
            threading.Thread(target=receiver.serve_forever, daemon=True).start()
            serving.callback(receiver.shutdown)
            url = f"http://127.0.0.1:{receiver.server_port}/"
            token = client.call("/v1/tokens", {"name": "user", "role": "ROLE_USER"})["secret"]
            with Client(cluster.urls, token) as user:
                self.assertRaises(DeniedError, user.add_webhook, "ci", url)
                self.assertRaises(DeniedError, user.call, "/v1/webhooks")
                key = base64.b64decode(client.add_webhook("ci", url).removeprefix("whsec_"))
                untold = {user.submit(JobSpec(["true"], notify="ci")) for _ in range(20)}
            tried: set[str] = set()
            while tried != untold:
                tried.add(json.loads(Receiver.posts.get(timeout=120)[2])["id"])
            os.kill(cluster.pids[0], signal.SIGKILL)
            Receiver.status = 204

            while untold:
                status, headers, body = Receiver.posts.get(timeout=180)
                if status == 204 and len(body) == int(headers["Content-Length"]):
                    signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode()
                    signature = base64.b64encode(hmac.digest(key, signed + body, "sha256"))
                    self.assertEqual(f"v1,{signature.decode()}", headers["webhook-signature"])
                    event = json.loads(body)
                    self.assertEqual(("ended", True), (event["event"], event["passed"]))
                    untold.discard(event["status"]["id"])


@unittest.skipUnless(shutil.which("snakemake"), "needs Snakemake")
class SnakemakeTest(unittest.TestCase):
    def test_outputs_are_whole_though_workers_die_while_writing_them(self) -> None:
        with (
            tempfile.TemporaryDirectory() as name,
            local_cluster("--server-count=1", "--workers=3", "--slots=1", "--lease=5s") as cluster,
            cluster.client() as client,
        ):
            folder = Path(name)
            (folder / "Snakefile").write_text(SNAKEFILE)
            command = ["snakemake", "--quiet", f"--profile={Path(SQUALL).parent}/clients/snakemake"]
            env = os.environ | {"SQUALL_CLUSTER": str(cluster.folder), "PYTHONPATH": ""}
            env |= {"SBATCH_EXPORT": "ALL", "LAST_WORD": "done"}
            flow = subprocess.Popen(command, cwd=folder, env=env)
            self.addCleanup(flow.kill)
            while len(list(folder.glob("out/*"))) < 3:
                self.assertIsNone(flow.poll())
                time.sleep(0.1)
            workers = json.loads((cluster.folder / "cluster.json").read_bytes())["workers"]
            os.kill(workers[0]["pid"], signal.SIGKILL)
            os.kill(workers[1]["pid"], signal.SIGTERM)
            jobs = Selection(queue="flow")
            while client.status(jobs).running > 1:
                time.sleep(0.1)
            (folder / "go").touch()

            self.assertEqual(0, flow.wait(300))
            self.assertEqual(["part\ndone\n"] * 3, [it.read_text() for it in folder.glob("out/*")])
            outcomes = [job.result.outcome for job in client.results(jobs) if job.result]
            self.assertGreaterEqual(outcomes.count("interrupted"), 2)
