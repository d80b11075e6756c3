"""Jobs with inputs, outputs and checkpoints in the store, on machines that freeze and go."""

import base64
import hashlib
import os
import signal
import time
from collections import defaultdict
from urllib.request import urlopen

from driver.waiting import eventually

from audit.api import FINAL, state_of
from audit.load.crowd import Crowd
from audit.load.outsiders import PATIENCE_S, Outsider
from audit.record import Json

_MACHINES = 2
_SLOTS = 4

# All that a run writes is full of its ID and epoch, so no two runs have the same bytes. One save in
# three is small enough for the servers to keep. The ledger's lines are "EPOCH EVENT DIGEST NAME".
_BUILD = """
me="$SQUALL_JOB_ID $SQUALL_EPOCH"
log() { echo "$SQUALL_EPOCH $1 $(sha256sum < "$2" | cut -c 1-64) $3" >> "$LEDGER/$SQUALL_JOB_ID"; }
fill() { yes "$1 $me" | head -c "$2"; }
step=0
saved=/dev/null
[ -e "$SQUALL_CHECKPOINT" ] && saved=$SQUALL_CHECKPOINT && read -r step rest < "$saved"
log started "$saved" "$step"
for file in $(find -L in -type f 2> /dev/null); do log given "$file" "${file#in/}"; done
while [ "$step" -lt "$STEPS" ]; do
  sleep 0.7
  step=$((step + 1))
  fill "$step" $((step % 3 ? 1100000 : 100)) > "$SQUALL_CHECKPOINT.new"
  log saved "$SQUALL_CHECKPOINT.new" "$step"
  mv "$SQUALL_CHECKPOINT.new" "$SQUALL_CHECKPOINT"
done
mkdir -p out/parts
fill large "$BYTES" > out/large
for part in $(seq "$PARTS"); do fill "$part" 300 > "out/parts/$part"; done
for file in $(find out -type f); do log wrote "$file" "$file"; done
echo "run $SQUALL_EPOCH"
[ "$SQUALL_ATTEMPT" -gt "$FAILS_UNTIL" ]
"""

_SORTS: dict[str, tuple[Json, Json]] = {
    "saving": ({"STEPS": "14"}, {}),
    "quick": ({}, {}),
    "large": ({"BYTES": "20000000"}, {}),
    "many": ({"PARTS": "60"}, {}),
    "retried": ({"STEPS": "2", "FAILS_UNTIL": "1"}, {"retries": 1}),
    "failing": ({"FAILS_UNTIL": "9999"}, {}),
    "tidying": ({}, {"finallyScript": "sleep 3"}),
}
_PLAIN = {"STEPS": "0", "BYTES": "70000", "PARTS": "2", "FAILS_UNTIL": "0"}


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


class Builder(Outsider):
    """Notes each ended job, with what it wrote down and what the store has for it at the end."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._ledger = crowd.cluster.folder / f"{self.name}-ledger"
        self._ledger.mkdir()
        store = crowd.cluster.folder / "store"
        store.mkdir()
        self._command("store", "set", *os.environ.get("AUDIT_STORE", store.as_uri()).split())
        self._unfinished: set[str] = set()
        self._builds: dict[str, Json] = {}
        self._accepted: dict[str, set[str]] = defaultdict(set)

    def step(self) -> None:
        while len(self._unfinished) < _MACHINES * _SLOTS + 2:
            self._start(self.dice.choice(["saving", *_SORTS]))
        self._have_ended()

    def clear(self) -> None:
        """Files are read only now, so that the servers have had time to delete them wrongly."""
        self._expect("builds end", eventually(self._have_ended, PATIENCE_S), self._unfinished)
        for job_id, build in self._builds.items():
            view = self.insist(f"/v1/jobs/{job_id}")
            (self._ledger / job_id).touch()
            self.note(
                "build",
                **build,
                view=view | {"spec": {}},
                ledger=(self._ledger / job_id).read_text().splitlines(),
                accepted=sorted(self._accepted[job_id]),
                **self._fetch(view.get("result", {})),
            )
        super().clear()

    def _start(self, sort: str) -> None:
        """Most take the outputs of an earlier job, which may still run, or an uploaded folder."""
        env, options = _SORTS[sort]
        env = _PLAIN | env | {"LEDGER": str(self._ledger)}
        sound = [one for one, build in self._builds.items() if build["sort"] != "failing"]
        source = self.dice.choice(sound[-20:]) if sound and self.dice.random() < 0.5 else ""
        build: Json = {"sort": sort, "source": source, "uploaded": {}}
        if sort == "quick" and not source:
            job_id, build["uploaded"] = self._submit_with_upload(env)
        else:
            spec = {"command": ["sh", "-c", _BUILD], "require": {"kind": "files"}, "env": env}
            spec |= {"outputs": ["out"], "keepLog": "KEEP_LOG_ALWAYS"}
            inputs = {"inputs": [{"name": "in", "job": source}] if source else []}
            job_id = self._submit(spec | inputs | options | self._queue)
        self._builds[job_id] = build
        self._unfinished.add(job_id)

    def _submit_with_upload(self, env: Json) -> tuple[str, dict[str, str]]:
        key = self.mark()
        folder = self._ledger / key
        folder.mkdir()
        files = {name: self.dice.randbytes(self.dice.randrange(200_000)) for name in "abc"}
        for name, data in files.items():
            (folder / name).write_bytes(data)
        printed = self._command(
            *("submit", "--key", key, "--queue", self.name, "--require", "kind=files"),
            *("--input", f"in={folder}", "--output", "out", "--keep-log", "always"),
            *(f"--env={name}={value}" for name, value in env.items()),
            *("--", "sh", "-c", _BUILD),
        )
        return printed.strip(), {name: _digest(data) for name, data in files.items()}

    def _have_ended(self) -> bool:
        for job_id in list(self._unfinished):
            view = self.api.call(f"/v1/jobs/{job_id}").reply
            save = self.api.call(f"/v1/jobs/{job_id}/checkpoint").reply
            if "object" in save or save.get("data"):
                self._note_accepted(job_id, save)
            if state_of(view) in FINAL:
                self._unfinished.remove(job_id)
        time.sleep(0.2)
        return not self._unfinished

    def _note_accepted(self, job_id: str, save: Json) -> None:
        digest = save.get("object", {}).get("sha256") or _digest(base64.b64decode(save["data"]))
        self._accepted[job_id].add(digest)

    def _fetch(self, result: Json) -> Json:
        files, log = result.get("files", []), result.get("log", {}).get("name")
        objects = {name: self._read(name) for name in {log, *(one["object"] for one in files)}}
        fetched = {
            one["path"]: _digest(
                objects[one["object"]][int(one.get("offset", 0)) :][: int(one["bytes"])]
            )
            for one in files
        }
        return {"fetched": fetched, "log": objects[log].decode(errors="replace")}

    def _read(self, name: str | None) -> bytes:
        """What is missing reads as nothing, which no job wrote."""
        if not name:
            return b""
        (url,) = self.insist("/v1/objects/download", {"names": [name]})["urls"]
        try:
            with urlopen(url, timeout=60) as stream:
                return bytes(stream.read())
        except OSError:
            return b""


class Wrecker(Outsider):
    """Kills, stops and freezes the builds' workers. One that wakes goes on with its stale runs."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        options = ("--slots", str(_SLOTS), "--label", "kind=files")
        self._workers = [crowd.cluster.add_worker(self.mark(), *options) for _ in range(_MACHINES)]

    def step(self) -> None:
        if self.crowd.winding_down.wait(self.dice.uniform(5, 10)):
            return
        worker = self.dice.choice(self._workers)
        self._expect("a worker runs until it is stopped", worker.running, worker.log)
        blow = self.dice.choice((signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP))
        if blow == signal.SIGSTOP:
            worker.send(blow)
            self.crowd.winding_down.wait(self.crowd.cluster.lease_s * self.dice.uniform(0.5, 2))
            worker.send(signal.SIGCONT)
        else:
            worker.stop(blow)
            self.crowd.cluster.start_worker(worker)
