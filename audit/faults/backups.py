"""Backups that are taken while a server fails. `restores.py` opens them after the run."""

import base64
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.api import Api
from audit.faults import crashes
from audit.faults.hand import RECOVERY_S, Hand


def backup(hand: Hand) -> None:
    """The fault strikes at any moment of `squall cluster backup`."""

    def take(file: Path, under_way: threading.Event) -> float:
        began = hand.cluster.recorder.now()
        threading.Timer(hand.dice.uniform(0, 1.5), under_way.set).start()
        hand.expect_success(hand.cluster.squall("cluster", "backup", "--out", str(file)))
        return began

    _under_fire(hand, take)


def backup_by_pages(hand: Hand) -> None:
    """The fault strikes after the first page."""

    def take(file: Path, under_way: threading.Event) -> float:
        cluster = hand.cluster
        api = Api(cluster.addresses, cluster.admin_token, cluster.extra_recorder(file.name), 10)
        deadline, began, cursor = time.monotonic() + RECOVERY_S, 0.0, ""
        pages: list[bytes] = []
        while time.monotonic() < deadline:
            if not cursor:
                began, pages = cluster.recorder.now(), []
            page = api.persist("/v1/cluster/backup", {"cursor": cursor})
            under_way.set()
            pages.append(base64.b64decode(page.reply.get("data", "")))
            cursor = page.reply.get("cursor", "")
            if page.ok and not cursor:
                file.write_bytes(b"".join(pages))
                break
        api.close()
        hand.expect("a backup is read to its end", file.exists(), str(page))
        return began

    _under_fire(hand, take)


def _under_fire(hand: Hand, take: Callable[[Path, threading.Event], float]) -> None:
    file = hand.cluster.folder / f"{hand.cluster.recorder.now():.0f}.backup"
    under_way = threading.Event()

    def take_and_note() -> None:
        began = take(file, under_way)
        if file.exists():
            hand.note("backup", file=str(file), began=began)

    with ThreadPoolExecutor(1) as background:
        taking = background.submit(take_and_note)
        under_way.wait(RECOVERY_S)
        hand.dice.choice((crashes.kill, crashes.term, crashes.freeze, crashes.empty_disk))(hand)
        taking.result()
