"""Helpers that multiprocessing does not fork import the job's main file, and set its handlers."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

PROGRAM = """
import multiprocessing, os, signal, squall, sys
def save(*_):
    squall.save_checkpoint(state)
state = b"at the import"
signal.signal(signal.SIGUSR1, save)
{top}
def helper():
    global state
    {helper}
if __name__ == "__main__":
    squall.save_checkpoint(b"the parent's")
    process = multiprocessing.get_context(sys.argv[1]).Process(target=helper)
    process.start()
    process.join()
    sys.exit(process.exitcode)
"""

SIGNAL = "signal.raise_signal(signal.SIGUSR1)"


class SpawnedSavesTest(unittest.TestCase):
    def assert_saved(self, expected: bytes, helper: str = "pass", top: str = "") -> None:
        for method in ("spawn", "forkserver"):
            with self.subTest(method), tempfile.TemporaryDirectory() as folder:
                path, program = Path(folder, "checkpoint"), Path(folder, "suite.py")
                program.write_text(PROGRAM.format(helper=helper, top=top))
                variables = os.environ | {"SQUALL_CHECKPOINT": str(path)}
                subprocess.check_call([sys.executable, program, method], env=variables)
                self.assertEqual(path.read_bytes(), expected)

    def test_a_handler_that_the_import_set_does_not_save_over_the_parents_work(self) -> None:
        self.assert_saved(b"the parent's", SIGNAL)

    def test_nor_does_it_before_the_import_has_ended(self) -> None:
        self.assert_saved(b"the parent's", top=SIGNAL)

    def test_a_helpers_own_handler_saves(self) -> None:
        own = f"state = b'own'; signal.signal(signal.SIGUSR1, save); {SIGNAL}"
        self.assert_saved(b"own", own)

    def test_a_helper_saves_outside_the_handler(self) -> None:
        self.assert_saved(b"own", f"{SIGNAL}; state = b'own'; save()")

    def test_so_does_the_handler_of_a_helpers_forked_helper(self) -> None:
        own = f"lambda: (signal.signal(signal.SIGUSR1, save), {SIGNAL})"
        inner = f"inner = multiprocessing.get_context('fork').Process(target={own})"
        self.assert_saved(b"own", f"state = b'own'; {inner}; inner.start(); inner.join()")
