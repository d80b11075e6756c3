"""A job's forked children inherit its handlers, and run one when their pool ends them."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

PROGRAM = """
import os, signal, squall
def save(*_):
    squall.save_checkpoint(state)
state = b"at the fork"
signal.signal(signal.SIGUSR1, save)
squall.save_checkpoint(b"the parent's")
if os.fork() == 0:
    {child}
    os._exit(0)
assert os.wait()[1] == 0
"""

SIGNAL = "signal.raise_signal(signal.SIGUSR1)"


class ForkedSavesTest(unittest.TestCase):
    def saved(self, child: str) -> bytes:
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder, "checkpoint")
            variables = os.environ | {"SQUALL_CHECKPOINT": str(path)}
            program = PROGRAM.format(child=child)
            # Its output ends only when its last child has.
            subprocess.check_output([sys.executable, "-c", program], env=variables)
            return path.read_bytes()

    def test_an_inherited_handler_does_not_save_over_the_parents_work(self) -> None:
        self.assertEqual(self.saved(SIGNAL), b"the parent's")

    def test_nor_does_a_grandchilds(self) -> None:
        self.assertEqual(self.saved(f"os.wait() if os.fork() else {SIGNAL}"), b"the parent's")

    def test_nor_does_one_whose_parent_is_gone(self) -> None:
        orphan = "me = os.getpid(); os.fork() and os._exit(0)"
        wait = "any(os.getppid() != me for _ in iter(int, 1))"
        self.assertEqual(self.saved(f"{orphan}; {wait}; {SIGNAL}"), b"the parent's")

    def test_a_childs_own_handler_saves(self) -> None:
        own = f"state = b'own'; signal.signal(signal.SIGUSR1, save); {SIGNAL}"
        self.assertEqual(self.saved(own), b"own")

    def test_a_child_saves_outside_the_handler(self) -> None:
        self.assertEqual(self.saved(f"{SIGNAL}; state = b'own'; save()"), b"own")
