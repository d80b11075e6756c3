"""Which variables a command reads through the files that it names, and its search paths."""

import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from squall._call_runner import _merged
from squall._workflow_variables import read_by_command


class CommandVariablesTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.dir = Path(folder.name)

    def reads(self, *words: str) -> set[str]:
        return set(read_by_command(list(words), str(self.dir), ["FW"]))

    def test_many_files_are_not_each_looked_for_in_many_folders(self) -> None:
        files = [f"{number}.v" for number in range(500)]
        folders = [f"lib{number}" for number in range(100)]
        for folder in folders:
            (self.dir / folder).mkdir()
        (self.dir / "lib7/9.v").write_text("$FW")
        with mock.patch.object(os, "access", wraps=os.access) as look:
            self.assertEqual({"FW"}, self.reads("compile", *folders, *files))
        self.assertLess(look.call_count, 2_000)

    def test_a_default_of_make_and_a_read_of_perl_count(self) -> None:
        for text, expected in {
            "FW ?= old\nall:\n\tbuild $(FW)": {"FW"},
            "FW = own\nall:\n\tbuild $(FW)": set(),
            "print $ENV{FW} // 'old'": {"FW"},
            "#!/usr/bin/perl\nexit($ENV{'FW'} == 1)": {"FW"},
            "$ENV{FW} = 'own'": set(),
        }.items():
            (self.dir / "build").write_text(text)
            with self.subTest(text):
                self.assertEqual(expected, self.reads("run", "build"))
                self.assertEqual(set(), self.reads("env", "FW=own", "run", "build"))

    def test_a_workers_first_folder_stays_before_all_that_followed_it(self) -> None:
        merged = _merged(["/new", "/bin", "/sbin", "/old"], ["/venv", "/sbin", "/bin"])
        self.assertEqual(["/new", "/venv", "/bin", "/sbin", "/old"], merged)
