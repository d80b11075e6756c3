"""Keeps two attempts at a Snakemake step from writing its outputs at once.

A copy may outlive its job, or the Snakemake that submitted it, and servers cannot reach one that is
cut off. So attempts meet on the disk that they share. ATTEMPT.wanted exists until a later attempt
claims one of its outputs, ATTEMPT.runs while its copy may write, and a file for each output lists
the attempts that have claimed it. This is also the jobs' program, so it imports none of Squall.
"""

from __future__ import annotations

import contextlib
import ctypes
import hashlib
import json
import os
import signal
import sys
import time
from pathlib import Path

_FOLDER = Path(".snakemake/squall")
_LOOK_EVERY_S = 0.25
# A copy that has not left by then is taken to have gone with its machine.
_PATIENCE_S = 10
_PR_SET_CHILD_SUBREAPER = 36
_SIGNALS = {signal.SIGCHLD, signal.SIGTERM}


def claim(outputs: list[str]) -> bytes:
    """Tells earlier attempts at these outputs to stop. Returns what the new one's job needs."""
    attempt = os.urandom(16).hex()
    _FOLDER.mkdir(parents=True, exist_ok=True)
    _wanted(attempt).touch()
    earlier: set[str] = set()
    for output in outputs:
        running = [it for it in _dismiss(output) if _exists(_runs(it))]
        _claims(output).write_text(" ".join([*running, attempt]))
        earlier.update(running)
    return json.dumps({"attempt": attempt, "earlier": sorted(earlier), "outputs": outputs}).encode()


def _wanted(attempt: str) -> Path:
    return _FOLDER / f"{attempt}.wanted"


def _runs(attempt: str) -> Path:
    return _FOLDER / f"{attempt}.runs"


def _claims(output: str) -> Path:
    return _FOLDER / hashlib.sha256(os.fsencode(os.path.normpath(output))).hexdigest()


def _dismiss(output: str) -> list[str]:
    attempts = _claims(output).read_text().split() if _exists(_claims(output)) else []
    for attempt in attempts:
        _remove(_wanted(attempt))
    return attempts


def _exists(file: Path) -> bool:
    """NFS asks its server when a file is opened, but answers `stat` from a cache."""
    try:
        file.open().close()
    except FileNotFoundError:
        return False
    return True


def _remove(file: Path) -> bool:
    try:
        file.unlink()
    except FileNotFoundError:
        return False
    return True


def _outwait(earlier: list[str]) -> bool:
    """Returns whether any of them left by itself, and so still ran when this attempt was made."""
    deadline = time.monotonic() + _PATIENCE_S
    while any(_exists(_runs(it)) for it in earlier) and time.monotonic() < deadline:
        time.sleep(_LOOK_EVERY_S)
    return sum(_remove(_runs(it)) for it in earlier) < len(earlier)


def _descendants() -> set[int]:
    children: dict[int, list[int]] = {}
    for stat in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            parent = int((stat / "stat").read_bytes().rpartition(b")")[2].split()[1])
            children.setdefault(parent, []).append(int(stat.name))
    found = [os.getpid()]
    for pid in found:
        found.extend(children.pop(pid, []))
    return set(found[1:])


def _send(pids: set[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(OSError):
            os.kill(pid, number)


def _kill_step() -> None:
    """None may see another die, since it would then remove outputs that are no longer its own."""
    stopped: set[int] = set()
    while running := _descendants() - stopped:
        _send(running, signal.SIGSTOP)
        stopped |= running
    _send(stopped, signal.SIGKILL)
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()


def _run_while_wanted(script: str, attempt: str) -> int:
    """After a TERM it waits for all processes, since they clean up after the script has gone."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1), 0, 0, 0)
    signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS)
    # Python ignores these two.
    defaults = signal.SIGPIPE, signal.SIGXFSZ
    words = ["/bin/sh", "-c", 'exec "$0"', script]
    child = os.posix_spawn(words[0], words, os.environ, setsigmask=(), setsigdef=defaults)
    code = None
    while code is None or signal.SIGTERM in signal.sigpending():
        signal.sigtimedwait({signal.SIGCHLD}, _LOOK_EVERY_S)
        if not _exists(_wanted(attempt)):
            sys.exit("squall: another attempt at this step has touched its outputs.")
        try:
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                if ended[0] == child:
                    code = os.waitstatus_to_exitcode(ended[1])
        except ChildProcessError:
            break
    return 1 if code is None else code if code >= 0 else 128 - code


def _guard(script: str, attempt: str, earlier: list[str], outputs: list[str]) -> int:
    # Before the look at `wanted`, so that whoever removes that either stops us or sees this.
    _runs(attempt).touch()
    try:
        if not _exists(_wanted(attempt)):
            sys.exit("squall: a later attempt at this step has taken over.")
        if _outwait(earlier) or any(map(os.path.lexists, outputs)):
            # Snakemake would take what is there for finished. After a failure it removes it.
            sys.exit("squall: an earlier attempt at this step ran on, so it must start afresh.")
        return _run_while_wanted(script, attempt)
    except BaseException:
        _kill_step()
        raise
    finally:
        _remove(_wanted(attempt))
        if not _remove(_runs(attempt)):
            # We were taken for dead, and may have written since the next attempt began.
            for output in outputs:
                _dismiss(output)


if __name__ == "__main__":
    sys.exit(_guard(sys.argv[1], **json.loads(Path(sys.argv[2]).read_bytes())))
