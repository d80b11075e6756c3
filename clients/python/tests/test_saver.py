"""Which process the helpers for checkpoints name in $SQUALL_SAVER."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path


class SaverTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.saver = Path(folder.name, "saver")

    def pid_of(self, call: str) -> int:
        variables = {"SQUALL_SAVER": str(self.saver), "SQUALL_CHECKPOINT": f"{self.saver}.state"}
        program = f"import os, squall; squall.{call}; print(os.getpid())"
        return int(
            subprocess.check_output([sys.executable, "-c", program], env=os.environ | variables)
        )

    def test_each_helper_names_its_process_in_place_of_none_or_one_that_is_gone(self) -> None:
        for call in ("load_checkpoint()", "save_checkpoint(b'')"):
            self.assertEqual(self.pid_of(call), int(self.saver.read_text()))

    def test_a_child_leaves_its_parent_named(self) -> None:
        self.saver.write_text(f"{os.getpid()}\n")
        self.pid_of("save_checkpoint(b'')")
        self.assertEqual(int(self.saver.read_text()), os.getpid())
