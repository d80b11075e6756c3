"""A worker that dies while its jobs' finally scripts run."""

import time
from pathlib import Path

from driver.waiting import eventually

from audit.api import FINAL, state_of
from audit.faults import crashes
from audit.faults.hand import RECOVERY_S, Hand
from audit.load.users import User

_JOBS = 6
# The worker leaves a verdict with the servers a second after the command exits.
_LEFT_WITHIN_S = 4

_COMMAND = 'echo "$SQUALL_JOB_ID $SQUALL_EPOCH" >> "$LEDGER/commands"; echo "$0"; exit "$CODE"'
_FINALLY = (
    'echo "$SQUALL_JOB_ID $SQUALL_EPOCH" >> "$LEDGER/scripts"; [ -e "$LEDGER/over" ] || sleep 280'
)


def die_in_finally(hand: Hand) -> None:
    """Servers fail next, before the leases run out."""
    user = User(hand.crowd)
    name = user.mark()
    ledger = hand.cluster.folder / f"{name}-ledger"
    ledger.mkdir()
    jobs = [
        {
            "command": ["sh", "-c", _COMMAND, user.mark()],
            "finallyScript": _FINALLY,
            "require": {"kind": "finally"},
            "env": {"LEDGER": str(ledger), "CODE": str(3 * (number % 2))},
        }
        for number in range(_JOBS)
    ]
    ids = [user.insist("/v1/jobs", {"key": user.mark(), "jobs": [job]})["ids"][0] for job in jobs]
    worker = hand.cluster.add_worker(name, "--slots", str(_JOBS), "--label", "kind=finally")

    def all_in_finally() -> bool:
        return len(dict(_runs(ledger / "scripts"))) == _JOBS

    def all_ended() -> bool:
        return all(state_of(user.insist(f"/v1/jobs/{one}")) in FINAL for one in ids)

    hand.expect("finally scripts start", eventually(all_in_finally, RECOVERY_S))
    scripts = dict(_runs(ledger / "scripts"))
    time.sleep(_LEFT_WITHIN_S)
    views = [user.insist(f"/v1/jobs/{one}") for one in ids]
    worker.stop()
    (ledger / "over").touch()
    hand.dice.choice((crashes.kill, crashes.kill_all, crashes.empty_disk))(hand)
    hand.cluster.start_worker(worker)
    hand.expect("jobs end after a death in finally", eventually(all_ended, 2 * RECOVERY_S))
    worker.stop()
    runs = _runs(ledger / "commands") + _runs(ledger / "scripts")
    for view in views:
        if state_of(view) == "running" and scripts.get(view["id"]) == view["epoch"]:
            epochs = [epoch for job_id, epoch in runs if job_id == view["id"]]
            hand.note("died in finally", job=view["id"], epoch=view["epoch"], ran_at=epochs)


def _runs(file: Path) -> list[tuple[str, int]]:
    lines = file.read_text().splitlines() if file.exists() else []
    return [(job_id, int(epoch)) for job_id, epoch in map(str.split, lines)]
