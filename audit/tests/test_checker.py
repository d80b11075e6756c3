"""Each check catches planted breaches of its promise, and none objects to a lawful record."""

import unittest

from audit.check.history import History
from audit.check.verdict import CHECKS, breaches
from audit.faults.changes import is_even
from audit.record import Json
from audit.tests import (
    campaign_stories,
    file_stories,
    fleet_stories,
    hung_stories,
    job_stories,
    operator_stories,
    owing_stories,
    pipeline_stories,
    queue_stories,
    team_stories,
)

BOOKS = (
    job_stories,
    campaign_stories,
    queue_stories,
    operator_stories,
    pipeline_stories,
    fleet_stories,
    file_stories,
    team_stories,
    owing_stories,
    hung_stories,
)
PLANTED = [(check, stories) for book in BOOKS for check, stories in book.PLANTED.items()]
LAWFUL = [named for book in BOOKS for named in book.LAWFUL.items()]


class CheckerTest(unittest.TestCase):
    def test_every_check_has_a_planted_breach(self) -> None:
        self.assertEqual(CHECKS.keys(), {check for check, _ in PLANTED})

    def test_every_planted_breach_is_caught_by_its_own_check(self) -> None:
        for check, stories in PLANTED:
            for name, story in stories.items():
                with self.subTest(f"{check}: {name}"):
                    self.assertIn(check, breaches(History(story.record)))

    def test_lawful_records_pass(self) -> None:
        for name, story in LAWFUL:
            with self.subTest(name):
                self.assertEqual({}, breaches(History(story.record)))


class EvennessTest(unittest.TestCase):
    @staticmethod
    def status(*groups: str, servers: str = "abc") -> Json:
        """Each group is its voters' names, the leader first."""
        partitions = [{"leader": group[0], "voters": list(group)} for group in groups]
        return {"servers": [{"name": name} for name in servers], "partitions": partitions}

    def test_an_even_cluster_passes(self) -> None:
        self.assertTrue(is_even(self.status("ab", "bc", "ca"), set("abc"), 2))

    def test_each_kind_of_unevenness_is_caught(self) -> None:
        for name, status in {
            "leaders": self.status("ab", "bc", "ac"),
            "replicas": self.status("ab", "ba", "ca"),
            "too few voters": self.status("ab", "bc", "c"),
            "a removed voter": self.status("ab", "bc", "cd"),
            "a removed server is listed": self.status("ab", "bc", "ca", servers="abcd"),
        }.items():
            with self.subTest(name):
                self.assertFalse(is_even(status, set("abc"), 2))
