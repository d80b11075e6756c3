"""The known issues and the tests that are expected to fail name each other."""

import re
import unittest
from pathlib import Path

PROJECT = Path(__file__).resolve().parents[2]
README = PROJECT / "README.md"
LIMITS = PROJECT / "docs/limits.md"

ITEM = re.compile(r"^- .*", re.MULTILINE)
LINK = re.compile(r'\]\((\S+) "(\w+)"\)')
MARKS = {
    "*/src/test/java/**/*.java": re.compile(r'@Tag\("known-issue"\).*?void (\w+)', re.DOTALL),
    "clients/python/tests/test_*.py": re.compile(r"@known_issue\(.*?def (\w+)", re.DOTALL),
    "faults/test_*.py": re.compile(r"@KnownIssue\(.*?def (\w+)", re.DOTALL),
}

Test = tuple[Path, str]


def expected_to_fail() -> set[Test]:
    return {
        (source, name)
        for sources, mark in MARKS.items()
        for source in PROJECT.glob(sources)
        for name in mark.findall(source.read_text("utf-8"))
    }


def links_by_row() -> dict[str, set[Test]]:
    _, rest = README.read_text("utf-8").split("\n## Known issues\n")
    section, *_ = rest.split("\n## ")
    return {
        row: {(PROJECT / path, name) for path, name in LINK.findall(row)}
        for row in ITEM.findall(section)
    }


class KnownIssuesTest(unittest.TestCase):
    maxDiff = None

    def test_each_links_to_tests_that_are_expected_to_fail(self) -> None:
        marked = expected_to_fail()
        untested = [row for row, tests in links_by_row().items() if not tests or tests - marked]
        self.assertEqual(untested, [])

    def test_each_test_that_is_expected_to_fail_has_a_row(self) -> None:
        self.assertEqual(expected_to_fail().difference(*links_by_row().values()), set())

    def test_each_limit_links_to_a_test_that_passes(self) -> None:
        marked = expected_to_fail()
        untested = []
        for limit in ITEM.findall(LIMITS.read_text("utf-8")):
            ((path, name),) = LINK.findall(limit)
            source = (LIMITS.parent / path).resolve()
            if f" {name}(" not in source.read_text("utf-8") or (source, name) in marked:
                untested.append(name)
        self.assertEqual(untested, [])
