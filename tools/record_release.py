"""Records what a release stores and then answers, for StoredByReleasesTest.

Usage: python3 tools/record_release.py RELEASE/bin/squall PORT OUT.zip

The archive holds the folder of a one-server cluster that was killed at work, and calls.json: what
the release answered when it was started on that folder again. Its tokens open nothing else.
"""

import base64
import json
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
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


class Release:
    def __init__(self, launcher: str, port: str, home: Path) -> None:
        self.launcher, self.home, self.url = launcher, home, f"http://127.0.0.1:{port}"
        self.calls: list[Json] = []
        init = ["cluster", "init", f"--dir={home}", f"--server=a=127.0.0.1:{port}"]
        subprocess.run([launcher, *init, "--partitions=1", "--lease=10m"], check=True)
        self.token = (home / "admin.token").read_text().strip()

    @contextmanager
    def serving(self) -> Iterator[None]:
        options = [f"--config={self.home}/a/server.toml", "--set=raft_log_mib=1"]
        with subprocess.Popen([self.launcher, "server", *options]) as server:
            try:
                while server.poll() is None and not self._healthy():
                    time.sleep(0.2)
                self.calls = []
                yield
            finally:
                server.kill()

    def squall(self, words: str) -> str:
        command, *rest = words.split()
        cluster = [f"--servers={self.url}", f"--token-file={self.home}/admin.token"]
        return subprocess.check_output([self.launcher, command, *cluster, *rest], text=True).strip()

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

    def report(self, job: str, verb: str, **fields: object) -> None:
        self.call(f"/v1/jobs/{job}/{verb}", {"epoch": 1, **fields})

    def act(self, verb: str, queue: str, **fields: object) -> None:
        self.call("/v1/actions", {"verb": f"VERB_{verb}", "selector": {"queue": queue}, **fields})

    def save(self, job: str, sequence: int, text: str) -> None:
        data = base64.b64encode(text.encode()).decode()
        self.report(job, "checkpoint", sequence=sequence, data=data)

    def _healthy(self) -> bool:
        with suppress(OSError), urllib.request.urlopen(f"{self.url}/healthz"):
            return True
        return False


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
    release.call("/v1/teams")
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
        with release.serving():
            sweep = work(release)
        kept = Path(shutil.copytree(release.home, Path(scratch, "kept")))
        with release.serving():
            ask(release, sweep)
            steer(release)
        (kept / "calls.json").write_text(json.dumps(release.calls, indent=1))
        shutil.make_archive(archive.removesuffix(".zip"), "zip", kept)


if __name__ == "__main__":
    main(*sys.argv[1:])
