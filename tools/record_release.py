"""Records what a release stores and then answers, for StoredByReleasesTest.

Usage: python3 tools/record_release.py RELEASE/bin/squall PORT OUT.zip

It uses the latest features, so record an earlier release with the script of its own commit.
The archive holds the folder of a one-server cluster that was killed at work, and two accounts of
what the release did when it was started on that folder again: calls.json has its answers, and
verdicts.json has how its worker ended the unfinished jobs. The cluster's tokens open nothing else.
"""

import base64
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SUBMISSION = {"key": "once", "jobs": [{"command": ["echo", word]} for word in ("ü", "b")]}

# Each is a batch of its own. An act on their queue takes more than one slice.
PLAIN = [{"command": ["true"], "queue": "plain", "env": {"N": str(n)}} for n in range(1200)]

# One to a call, so that each is a flat record, and they share their settings.
SINGLE = {"queue": "singles", "priority": -1, "env": {f"V{n}": "ü" * 20 for n in range(40)}}

# More than one segment of a log of 1 MiB.
FILLER = "x" * 600_000

# Only real workers have this label, and the jobs that need it are those of verdicts.json.
REAL = "real=yes"

# A suite of two cases. On the worker "before", the second case fails and the attempt ends as $1
# says. On any later worker, that case does as $2 says.
SUITE = """
report() { printf '1..2\\nok 1 - boots\\n%s\\n' "$1" > report.tap; }
if [ "$SQUALL_WORKER" != before ]; then
  case $2 in
    passes) report "ok 2 - spins up" ;;
    skips) report "ok 2 - spins up # SKIP" ;;
    omits) printf '1..1\\nok 1 - boots\\n' > report.tap ;;
  esac
  exit 0
fi
report "not ok 2 - spins up"
case $1 in
  saves) echo 1 > "$SQUALL_CHECKPOINT.new" && mv "$SQUALL_CHECKPOINT.new" "$SQUALL_CHECKPOINT" ;;
  fails) sleep 4; exit 1 ;;
esac
exec sleep 600
"""

PASSED_CASES = {
    "counts": {"total": 1, "passed": 1},
    "cases": [{"name": "boots", "state": "CASE_STATE_PASSED"}],
    "fullyNamed": True,
}

# A provider must publish a key. This one is the generator of its curve.
PUBLIC_KEY = {
    "kty": "EC",
    "crv": "P-256",
    "x": "axfR8uEsQkf4vOblY6RA8ncDfYEt6zOg9KE5RdiYwpY",
    "y": "T-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU",
}


class Release:
    def __init__(self, launcher: str, port: str, home: Path) -> None:
        self.launcher, self.home, self.url = launcher, home, f"http://127.0.0.1:{port}"
        self.calls: list[Json] = []
        init = ["cluster", "init", f"--dir={home}", f"--server=a=127.0.0.1:{port}@eu/a"]
        subprocess.run([launcher, *init, "--partitions=1", "--lease=10m"], check=True)
        self.token = (home / "admin.token").read_text().strip()

    @contextmanager
    def serving(self, *settings: str) -> Iterator[None]:
        options = [f"--config={self.home}/a/server.toml", "--set=raft_log_mib=1", *settings]
        with subprocess.Popen([self.launcher, "server", *options]) as server:
            try:
                while server.poll() is None and not self._healthy():
                    time.sleep(0.2)
                self.calls = []
                yield
            finally:
                server.kill()

    @contextmanager
    def worker(self, name: str) -> Iterator[None]:
        """A real worker, which hands its jobs back at the end."""
        words = f"worker --name={name} --slots=64 --label={REAL} --no-confine --price=64"
        with subprocess.Popen([self.launcher, *words.split()], env=self._environment()) as worker:
            try:
                yield
            finally:
                worker.terminate()

    @contextmanager
    def holding(self, *queues: str) -> Iterator[None]:
        """Keeps a real worker from taking their jobs."""
        for queue in queues:
            self.act("HOLD", queue)
        yield
        for queue in queues:
            self.act("RELEASE", queue)

    def squall(self, words: str, *more: str) -> str:
        command = [self.launcher, *words.split(), *more]
        return subprocess.check_output(command, text=True, env=self._environment()).strip()

    def jobs(self, name: str) -> list[Json]:
        jobs: list[Json] = self.call("/v1/query/list", {"selector": {"id": name}})["jobs"]
        return jobs

    def await_all(self, name: str, condition: Callable[[Json], object]) -> None:
        deadline = time.monotonic() + 120
        while not all(map(condition, self.jobs(name))):
            if time.monotonic() > deadline:
                sys.exit(f"The jobs of {name} did not get on: {self.jobs(name)}")
            time.sleep(0.2)

    def call(self, path: str, body: Json | None = None) -> Json:
        request = urllib.request.Request(
            self.url + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"},
        )
        with urllib.request.urlopen(request) as response:
            reply: Json = json.load(response)
        self.calls.append({"path": path, "body": body, "reply": reply})
        return reply

    def call_as(self, token: str, path: str, body: Json) -> None:
        """Records only the status of the answer, which may be a refusal."""
        request = urllib.request.Request(
            self.url + path, json.dumps(body).encode(), {"Authorization": f"Bearer {token}"}
        )
        status = 200
        try:
            urllib.request.urlopen(request).close()
        except urllib.error.HTTPError as refusal:
            status = refusal.code
        self.calls.append({"path": path, "body": body, "token": token, "status": status})

    def call_for(self, path: str, *fields: str) -> None:
        """Records only these fields of the answer, since others change with the clock."""
        reply = self.call(path)
        self.calls[-1]["reply"] = {field: reply[field] for field in fields}

    def report(self, job: str, verb: str, **fields: object) -> None:
        self.call(f"/v1/jobs/{job}/{verb}", {"epoch": 1, **fields})

    def act(self, verb: str, queue: str, **fields: object) -> None:
        self.call("/v1/actions", {"verb": f"VERB_{verb}", "selector": {"queue": queue}, **fields})

    def save(self, job: str, sequence: int, text: str) -> None:
        data = base64.b64encode(text.encode()).decode()
        self.report(job, "checkpoint", sequence=sequence, data=data)

    def _environment(self) -> dict[str, str]:
        return {**os.environ, "SQUALL_SERVERS": self.url, "SQUALL_TOKEN": self.token}

    def _healthy(self) -> bool:
        with suppress(OSError), urllib.request.urlopen(f"{self.url}/healthz"):
            return True
        return False


def running(job: Json) -> bool:
    return bool(job["state"] == "JOB_STATE_RUNNING")


def ended(job: Json) -> bool:
    return not running(job) and job["state"] != "JOB_STATE_QUEUED"


def lease_one(release: Release, worker: str, label: str, **request: object) -> Json:
    labels = {label: "yes"}
    asked = {"worker": worker, "slots": 1, "waitMs": 10_000, "labels": labels, **request}
    lease: Json = release.call("/v1/leases", asked)["leases"][0]
    return lease


def lose_leases(release: Release) -> str:
    """Leaves a suspect: a job whose lease has run out three times in a row."""
    job = release.squall(f"submit --queue suspects --require {REAL} -- true")
    for loss in range(3):
        lease_one(release, f"lost-{loss}", "real")
        release.await_all(job, lambda it: not running(it))
    release.act("HOLD", "suspects")
    return job


def shut_machines_down(release: Release, queue: str) -> str:
    """Leaves a suspect of the other kind: three machines in a row were shut down under it."""
    job = release.squall(f"submit --queue {queue} --require {REAL} -- true")
    for loss in range(3):
        epoch = lease_one(release, f"shut-{loss}", "real")["epoch"]
        release.report(job, "release", epoch=epoch, shutDown=True)
    release.act("HOLD", queue)
    return job


def fail_provisionally(release: Release, queue: str) -> str:
    job = release.squall(f"submit --queue {queue} --require {REAL} -- false")
    epoch = lease_one(release, "doubted", "real")["epoch"]
    release.act("HOLD", queue)
    failure = {"id": job, "epoch": epoch, "exitCode": 1, "output": "broken"}
    release.report(
        job,
        "release",
        epoch=epoch,
        outcome="OUTCOME_MACHINE_IN_DOUBT",
        exitCode=1,
        provisional=failure,
    )
    return job


def fail_cases(release: Release, queue: str) -> list[str]:
    """Leaves suites that wait to run again after a case has failed, in each way that they can."""

    def submit(ending: str, options: str = "") -> str:
        return release.squall(
            f"submit --queue {queue} --require {REAL} --report tap:report.tap {options}"
            " --product later=passes,skips,omits -- sh -c",
            *(SUITE, "suite", ending, "{later}"),
        )

    failed, retried = submit("fails"), submit("fails", "--retries 1")
    saved, handed_back = submit("saves"), submit("hangs")
    cancelled, stopped = submit("fails", "--retries 1"), submit("hangs")
    sweeps = [failed, retried, saved, handed_back, cancelled, stopped]
    with release.worker("before"):
        for sweep in sweeps:
            release.await_all(sweep, lambda it: it.get("attempts"))
        release.act("HOLD", queue)
        release.await_all(saved, lambda it: it.get("checkpoint"))
        for sweep in (retried, cancelled):
            release.await_all(sweep, lambda it: not running(it))
        release.await_all(failed, ended)
        for sweep in (cancelled, stopped):
            release.squall(f"cancel {sweep}")
        time.sleep(2)
    reruns = [f"rerun {failed}", f"rerun {cancelled} --state cancelled"]
    return sweeps + [release.squall(it) for it in reruns]


def delete_a_source(release: Release, queue: str) -> str:
    """Leaves a merge that is free to start, and whose builds have been deleted."""
    builds = release.squall(
        f"submit --queue {queue} --require {REAL} --array 1-3 --output out -- sh -c",
        "echo build{index} > out",
    )
    release.act("HOLD", f"{queue}-merge")
    merge = release.squall(
        f"submit --queue {queue}-merge --require {REAL} --input runs=job:{builds} -- sh -c",
        'test "$(cat runs/*/out | xargs)" = "build1 build2 build3"',
    )
    with release.worker("before"):
        release.await_all(builds, ended)
    release.squall(f"delete {builds}")
    return merge


def hold_a_suite(release: Release, label: str) -> Json:
    """Leaves a running lease of a job with reports."""
    release.squall(f"submit --queue {label} --require {label}=yes --report tap:- -- true")
    return lease_one(release, "old", label, abilities=["ABILITY_REPORTS", "ABILITY_OWED_CASES"])


def update_jobs(release: Release, queue: str) -> list[str]:
    """Leaves jobs and a rerun that end as they should only if their updates have been kept."""
    release.act("HOLD", queue)
    sweep = release.squall(
        f"submit --queue {queue} --require wrong=yes --product s=0,600,3 -- sleep {{s}}"
    )
    release.squall(f"update {sweep} --require wrong= --require {REAL} --deadline 8h")
    release.squall(f"update {sweep}:2 --timeout 1s --memory 64M --slots 2")
    release.squall(f"update {sweep}:3 --timeout 1s --retries 1")
    release.squall(f"cancel {sweep}:3")
    return [sweep, release.squall(f"rerun {sweep} --state cancelled --timeout 1h")]


def wait_in_two_ways(release: Release, queue: str) -> list[str]:
    release.act("HOLD", queue)
    submit = f"submit --queue {queue} --require {REAL} --array 1-2"
    builds, each = (
        release.squall(f"{submit} -- true"),
        release.squall(f"{submit} -- test {{index}} = 1"),
    )
    return [builds, each, release.squall(f"{submit} --after {builds} --after-each {each} -- true")]


def disturb_jobs(release: Release, queue: str) -> list[str]:
    """Leaves jobs that were looked into, failed by hand, requeued, or given more memory."""
    submit = f"submit --queue {queue} --require {REAL}"
    hangs = ("sh", "-c", '[ "$SQUALL_WORKER" != before ] || exec sleep 600')
    touched, requeued = (release.squall(f"{submit} --silence 1h --", *hangs) for _ in range(2))
    grows = '[ "$SQUALL_WORKER" != before ] || { sleep 5; exec python3 -c "$0"; }'
    hoards = "import time; kept = b'x' * 100_000_000; time.sleep(600)"
    grown = release.squall(f"{submit} --memory 64M --memory-up-to 1G -- sh -c", grows, hoards)
    with release.worker("before"):
        for job in touched, requeued, grown:
            release.await_all(job, running)
        release.act("HOLD", queue)
        release.squall(f"exec {touched} -- true")
        release.squall(f"fail {touched} --reason Hung")
        release.squall(f"requeue {requeued} --elsewhere")
        for job in touched, requeued, grown:
            release.await_all(job, lambda it: not running(it))
    return [touched, requeued, grown]


def give_orders(release: Release, label: str) -> list[Json]:
    """Leaves running leases whose worker has yet to hear of an order."""
    leases = []
    for order in "requeue --elsewhere", "fail --reason Hung", "update --timeout 2h":
        job = release.squall(f"submit --queue {label} --require {label}=yes --timeout 1h -- true")
        leases.append(lease_one(release, "deaf", label))
        release.squall(order, job)
    return leases


def obey_orders(release: Release, leases: list[Json]) -> None:
    for lease in leases:
        job, epoch = lease["jobId"], lease["epoch"]
        release.call("/v1/leases/renew", {"leases": [{"jobId": job, "epoch": epoch}]})
        release.report(job, "complete", epoch=epoch, exitCode=0)
        release.call("/v1/query/count", {"id": job})


def give_rights(release: Release, stage: str) -> Callable[[], None]:
    """Leaves tokens with rights, and a provider with a grant. Returns what tries the tokens."""
    owner = release.squall(f"token create {stage}-owner --own-only --expires 36500d")
    lead = release.squall(f"token create {stage}-lead --own-only --may delete,exec")
    submit = f"submit --queue {stage}-rights --require nobody=yes"
    own, others = (
        release.squall(f"{submit} --token {it} -- true") for it in (owner, release.token)
    )
    with HTTPServer(("127.0.0.1", 0), Provider) as provider:
        threading.Thread(target=provider.serve_forever, daemon=True).start()
        issuer = f"http://127.0.0.1:{provider.server_port}"
        release.squall(f"sso set --provider {stage} --issuer {issuer} --client squall")
        provider.shutdown()
    release.squall(f"sso grant leads --provider {stage} --queue-prefix fw --may waive --expires 1h")

    def try_them() -> None:
        for token, verb, job in [
            (owner, "CANCEL", others),
            (owner, "CANCEL", own),
            (owner, "DELETE", own),
            (lead, "DELETE", own),
        ]:
            release.call_as(token, "/v1/actions", {"verb": f"VERB_{verb}", "selector": {"id": job}})

    return try_them


class Provider(BaseHTTPRequestHandler):
    """As much of an identity provider as `sso set` tries."""

    def do_GET(self) -> None:
        issuer = f"http://{self.headers['Host']}"
        about = {
            "issuer": issuer,
            "jwks_uri": f"{issuer}/keys",
            "subject_types_supported": ["public"],
        }
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(
            json.dumps({"keys": [PUBLIC_KEY]} if self.path == "/keys" else about).encode()
        )


def leave_unfinished(release: Release, stage: str) -> list[str]:
    """Returns jobs and sweeps, of which those that have not ended wait in held queues."""
    return [
        delete_a_source(release, f"{stage}-builds"),
        *fail_cases(release, f"{stage}-suites"),
        *disturb_jobs(release, f"{stage}-disturbed"),
        *update_jobs(release, f"{stage}-updated"),
        *wait_in_two_ways(release, f"{stage}-steps"),
        shut_machines_down(release, f"{stage}-suspects"),
        fail_provisionally(release, f"{stage}-doubts"),
    ]


def finish_suite(release: Release, lease: Json) -> None:
    job, epoch = lease["jobId"], lease["epoch"]
    release.call("/v1/leases/renew", {"leases": [{"jobId": job, "epoch": epoch}]})
    release.report(job, "checkpoint", epoch=epoch, sequence=1, data="c3RlcCA3")
    release.report(job, "complete", epoch=epoch, exitCode=0, stored={"report": PASSED_CASES})
    release.call("/v1/query/count", {"id": job})


def judge(release: Release, names: list[str]) -> list[Json]:
    """Runs the unfinished jobs, and returns the verdict of each."""
    for queue in {job["spec"]["queue"] for name in names for job in release.jobs(name)}:
        release.act("RELEASE", queue)
    with release.worker("after"):
        for name in names:
            release.await_all(name, ended)
    return [
        {
            "id": job["id"],
            "queue": job["spec"]["queue"],
            "row": job["spec"]["command"][4:],
            "state": job["state"],
            "flaky": job.get("flaky", False),
        }
        for name in names
        for job in release.jobs(name)
    ]


def work(release: Release) -> str:
    """Leaves checkpoints and results in the store, in the log behind a save, and after it."""
    sweep = release.squall(
        "submit --product fw=4.1,4.2 --product seed=1..10 --keep-checkpoint --retry-on 75"
        " --queue nightly --tag team=power -- sim {fw} {seed}"
    )
    release.call("/v1/leases", {"worker": "w", "slots": 18})
    release.call("/v1/jobs", SUBMISSION)
    release.squall("hold " + release.squall("submit --array 1-5000 --queue later -- true"))
    release.act("HOLD", "plain")
    for first in range(0, len(PLAIN), 600):
        release.call("/v1/jobs", {"jobs": PLAIN[first : first + 600]})
    release.squall("team power --queue-prefix night --weight 4")
    for stage in range(3):
        release.call("/v1/jobs", {"jobs": [{"command": ["echo", str(stage)], **SINGLE}]})
        jobs = [f"{sweep}:{6 * stage + index}" for index in range(1, 7)]
        for job in jobs:
            release.save(job, 1, f"saved by {job}")
        release.report(jobs[1], "complete", exitCode=0, output="fine")
        release.report(jobs[2], "complete", exitCode=3, output="broken")
        release.report(jobs[3], "release")
        release.call(f"/v1/jobs/{jobs[4]}/cancel", {})
        if stage < 2:
            release.save(jobs[5], 2, FILLER)
        release.report(jobs[5], "complete", exitCode=0)
        time.sleep(2)
    if next((release.home / "a/data").rglob("log-*1"), None):
        sys.exit("The log was not cut, so no checkpoint would be in the store.")
    return sweep


def ask(release: Release, sweep: str) -> None:
    for job in release.call("/v1/query/list", {"selector": {"id": sweep}})["jobs"]:
        if job["state"] == "JOB_STATE_RUNNING":
            # It grows with the clock, so no later answer could repeat it.
            del job["attempts"][-1]["leastRunMs"]
    release.call("/v1/query/failures", {"selector": {"id": sweep}})
    release.call("/v1/query/list", {"selector": {"queue": "singles"}})
    release.call("/v1/query/actions", {})
    for path in "/v1/teams", "/v1/tokens", "/v1/sso":
        release.call(path)
    release.call_for("/v1/cluster", "homeRegion")
    release.call("/v1/jobs", SUBMISSION)
    for queue in ("", "nightly", "later"):
        release.call("/v1/query/count", {"queue": queue})
    for first in (1, 7, 13):
        release.call(f"/v1/jobs/{sweep}:{first}/checkpoint")
        release.call(f"/v1/jobs/{sweep}:{first + 2}/checkpoint")
        release.report(f"{sweep}:{first}", "complete", exitCode=0)
    release.call("/v1/leases", {"worker": "v", "slots": 100})
    release.call("/v1/jobs", {"jobs": [{"command": ["true"]}]})
    release.call("/v1/query/count", {})


def steer(release: Release) -> None:
    """Reprioritises, grants, ends, cancels and deletes the batches of a long lane."""
    release.act("RELEASE", "plain")
    release.act("PRIORITIZE", "plain", priority=3)
    for lease in release.call("/v1/leases", {"worker": "u", "slots": 40})["leases"][:30]:
        release.report(lease["jobId"], "complete", exitCode=0)
    for verb, fields in (("CANCEL", {}), ("DELETE", {"olderThanMs": 0})):
        release.act(verb, "plain", **fields)
        for queue in ("", "plain"):
            release.call("/v1/query/count", {"queue": queue})


def main(launcher: str, port: str, archive: str) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        release = Release(launcher, port, Path(scratch, "cluster"))
        with release.serving("--set=lease=5s"):
            unfinished = [lose_leases(release)]
        with release.serving():
            release.squall(f"store set file://{release.home}/store")
            release.squall("cluster home eu")
            # The first of each is in the saved image, and the second only in the log after it.
            unfinished += leave_unfinished(release, "saved")
            leases = [hold_a_suite(release, "saved")]
            ordered = give_orders(release, "saved-orders")
            rights = [give_rights(release, "saved")]
            sweep = work(release)
            with release.holding("nightly", "default", "singles"):
                unfinished += leave_unfinished(release, "logged")
                leases.append(hold_a_suite(release, "logged"))
                ordered += give_orders(release, "logged-orders")
                rights.append(give_rights(release, "logged"))
        kept = Path(shutil.copytree(release.home, Path(scratch, "kept")))
        with release.serving():
            for name in unfinished:
                if any("result" in job and "index" in job for job in release.jobs(name)):
                    release.call_for(f"/v1/sweeps/{name}?detail=true", "cost")
            for lease in leases:
                finish_suite(release, lease)
            obey_orders(release, ordered)
            ask(release, sweep)
            steer(release)
            for try_them in rights:
                try_them()
            (kept / "calls.json").write_text(json.dumps(release.calls, indent=1))
            (kept / "verdicts.json").write_text(json.dumps(judge(release, unfinished), indent=1))
        shutil.make_archive(archive.removesuffix(".zip"), "zip", kept)


if __name__ == "__main__":
    main(*sys.argv[1:])
