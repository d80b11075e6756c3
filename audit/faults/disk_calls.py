"""Disks whose data is whole, but whose calls fail or hang for a time."""

import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from driver.waiting import eventually

from audit.faults.hand import RECOVERY_S, Hand


def failing_reads(hand: Hand) -> None:
    """On every server at once, as when storage that they share is away."""
    with _harmed(hand, "failing-reads", hand.pick()):
        hand.pause(2, 5)


def hung_reads(hand: Hand) -> None:
    _hang(hand, "hung-reads")


def hung_syncs(hand: Hand) -> None:
    _hang(hand, "hung-syncs")


def _hang(hand: Hand, kind: str) -> None:
    with _harmed(hand, kind, hand.pick(hand.cluster.shape.minority)):
        hand.pause(10, 15)
        hand.expect_answers(f"the others answer for every partition beside {kind}")


@contextmanager
def _harmed(hand: Hand, kind: str, servers: list[int]) -> Iterator[None]:
    """A server may exit meanwhile. It is started again afterwards, as its unit would be."""
    folder = Path(tempfile.mkdtemp(prefix="harm-", dir=hand.cluster.folder))
    library, source = folder / "disk_calls.so", Path(__file__).with_suffix(".c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    processes = [hand.cluster.servers[server] for server in servers]
    hand.kill(*servers)
    hand.note("waking", servers=servers)
    for process in processes:
        process.start({"LD_PRELOAD": str(library), "AUDIT_HARM": str(folder)})
    hand.expect_whole("all recover from a kill")

    hand.note("away", servers=servers)
    (folder / kind).touch()
    try:
        hand.expect(f"a server meets {kind}", eventually((folder / "met").exists, 60))
        yield
    finally:
        (folder / kind).unlink()

    def recovered() -> bool:
        time.sleep(3)
        exited = [process for process in processes if not process.running]
        for process in exited:
            process.start()
        return not exited and hand.cluster.await_health(1)

    eventually(recovered, RECOVERY_S)
