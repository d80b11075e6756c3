"""The file of groups, as people write and save it."""

import sys
import tempfile
import unittest
from pathlib import Path

from autoscaler import groups_file
from autoscaler.settings import GroupSpec

TEXT = """# Für die Freigabe.
[[group]]
name = "spot"
script = "group.sh"
slots = 16
max_machines = 40_000
memory = "1.5G"
labels = { zone = "a" }
price = 0.31

[[group]]
name = "sure"
script = "group.sh"
slots = 8
max_machines = 5
resources = { gpu = 2 }
price = 1
fallback = true
"""


@unittest.skipIf(sys.version_info < (3, 11), "Only Python 3.11 reads TOML.")
class GroupsFileTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.file, self.script = Path(folder.name, "groups.toml"), Path(folder.name, "group.sh")
        self.script.touch(0o755)

    def read(self, text: str, encoding: str = "utf-8") -> list[GroupSpec]:
        self.file.write_bytes(text.encode(encoding))
        return groups_file.read(self.file, needs_prices=True)

    def test_it_is_the_same_however_it_was_saved(self) -> None:
        script = str(self.script)
        expected = [
            GroupSpec("spot", script, 16, 40_000, 0.31, memory_mib=1536, labels={"zone": "a"}),
            GroupSpec("sure", script, 8, 5, 1, fallback=True, resources={"gpu": 2}),
        ]
        for encoding in ("utf-8", "utf-8-sig", "utf-16"):
            for line_end in ("\n", "\r\n", "\r"):
                self.assertEqual(self.read(TEXT.replace("\n", line_end), encoding), expected)
        as_options = TEXT.replace('{ zone = "a" }', '["zone=a"]').replace(
            "{ gpu = 2 }", '["gpu=0,1"]'
        )
        self.assertEqual(self.read(as_options.rstrip()), expected)

    def test_a_fault_is_named_with_its_line(self) -> None:
        for right, wrong, line, cause in (
            ("max_machines = 5", "max-machines = 5", 15, "Did you mean `max_machines`"),
            ("slots = 8", 'slots = "8"', 14, "no quotes"),
            ("slots = 8", "slots = true", 14, "whole number"),
            ("slots = 8", "slots = 0", 14, "from 1"),
            ("slots = 8\n", "", 11, "lacks `slots`"),
            ("slots = 8", "slots = 8\nslots = 9", 15, "not TOML"),
            ("price = 0.31", "price = 0,31", 9, "`price = 0,31` is not TOML"),
            ("price = 0.31", "price = nan", 9, "price for an hour"),
            ("price = 1\n", "", 11, "needs a `price` for sure"),
            ('"1.5G"', "32", 7, "with its unit"),
            ('"sure"', "\u201csure\u201d", 12, "not TOML"),
            ('"sure"', '"spot"', 12, "called spot too"),
            ("true", '"false"', 18, "true or false"),
            ("price = 0.31", "price = 0.31\nfallback = true", 10, "must follow"),
            ('"group.sh"', '"gruop.sh"', 4, "can be run"),
            ("{ gpu = 2 }", '{ gpu = "2" }', 16, "table of counts"),
            ('{ zone = "a" }', '[\n  "group=other",\n]', 8, "the group's name"),
            ("[[group]]", "[[groups]]", 2, "outside any group"),
            (TEXT, "", 1, r"\[\[group\]\]"),
        ):
            with self.subTest(wrong), self.assertRaisesRegex(ValueError, f"line {line}: .*{cause}"):
                self.read(TEXT.replace(right, wrong, 1))
        with self.assertRaisesRegex(ValueError, "line 1: it is not UTF-8"):
            self.read(TEXT, "cp1252")
