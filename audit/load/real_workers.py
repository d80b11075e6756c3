"""`squall worker` processes that run jobs of several kinds, while they are killed and frozen."""

import signal
import time

from audit.api import FINAL, state_of
from audit.load.crowd import Crowd
from audit.load.users import User

STEADY_WORKER = "steady"
REAL_WORKERS = {"kind": "real"}

# A checkpoint is "EPOCH STEP". Each attempt writes down the step that it was given.
_SCRIPT = """
step=0
[ -e "$SQUALL_CHECKPOINT" ] && read -r writer step < "$SQUALL_CHECKPOINT"
echo "$SQUALL_JOB_ID $SQUALL_EPOCH $step" >> "$STARTS"
while [ "$step" -lt "$STEPS" ]; do
  sleep 0.2
  step=$((step + 1))
  echo "$SQUALL_EPOCH $step" > "$SQUALL_CHECKPOINT.new"
  mv "$SQUALL_CHECKPOINT.new" "$SQUALL_CHECKPOINT"
done
echo "$0 $SQUALL_EPOCH"
[ "$SQUALL_EPOCH" -gt "$FAILS_UNTIL" ] || exit "$CODE"
"""

# A job passes after many checkpoints, or it fails once or twice and has one retry.
_KINDS = (
    {"STEPS": "30", "FAILS_UNTIL": "0"},
    {"STEPS": "30", "FAILS_UNTIL": "0"},
    {"STEPS": "0", "FAILS_UNTIL": "1"},
    {"STEPS": "0", "FAILS_UNTIL": "2"},
)


class RealFleet(User):
    def __init__(self, crowd: Crowd, lease_s: float) -> None:
        super().__init__(crowd)
        options = ("--slots", "2", "--label", "kind=real")
        self._steady = crowd.cluster.add_worker(STEADY_WORKER, *options)
        self._victim = crowd.cluster.add_worker("victim", *options)
        self._starts = crowd.cluster.folder / "starts.txt"
        self._starts.touch()
        self._lease_s = lease_s
        self._unfinished: list[str] = []

    def feed(self) -> None:
        """Keeps every slot busy, and reads the checkpoints that the servers have accepted."""
        if len(self._unfinished) < 4:
            job = {
                "command": ["sh", "-c", _SCRIPT, self.mark()],
                "require": REAL_WORKERS,
                "retries": 1,
                "env": {"STARTS": str(self._starts), "CODE": "3"} | self.dice.choice(_KINDS),
            }
            self._unfinished += self.api.call("/v1/jobs", {"jobs": [job]}).reply.get("ids", [])
        for job_id in list(self._unfinished):
            self.api.call(f"/v1/jobs/{job_id}/checkpoint")
            if state_of(self.api.call(f"/v1/jobs/{job_id}").reply) in FINAL:
                self._unfinished.remove(job_id)
        time.sleep(0.2)

    def harm(self) -> None:
        if self.crowd.winding_down.wait(self.dice.uniform(5, 10)):
            return
        for worker in (self._steady, self._victim):
            if not worker.running:
                raise RuntimeError(f"A worker ended by itself; see {worker.log}")
        blow = self.dice.choice((signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP))
        self.crowd.cluster.recorder.note("worker fault", signal=blow.name)
        if blow == signal.SIGSTOP:
            self._victim.send(blow)
            self.crowd.winding_down.wait(self._lease_s * self.dice.uniform(0.5, 2))
            self._victim.send(signal.SIGCONT)
        else:
            self._victim.stop(blow)
            self.crowd.cluster.start_worker(self._victim)

    def note_starts(self) -> None:
        for line in self._starts.read_text().splitlines():
            job_id, epoch, step = line.split()
            self.crowd.cluster.recorder.note("start", job=job_id, epoch=int(epoch), step=int(step))
