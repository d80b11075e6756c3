"""Rows that the Python client should submit, from a program of its own."""

import sys

from driver.processes import PROJECT
from driver.waiting import until

from faults.workers import WorkerTest

SUBMIT_TWICE = """
import csv, io, sys, squall
client, job = squall.Client(), squall.JobSpec(["true"])
key = sys.argv[2]
first = client.sweep(job, rows=list(csv.DictReader(io.StringIO(sys.argv[1]))), key="night")
print("the list is taken")
second = client.sweep(job, rows=csv.DictReader(io.StringIO(sys.argv[1])), key=key)
assert (first == second) == (key == "night")
print("the reader gets its ID")
"""


class PythonRowsTest(WorkerTest):
    def assert_that_a_reader_is_taken(self, text: str, key: str = "night") -> None:
        env = {**self.one.env(), "PYTHONPATH": str(PROJECT / "clients/python/src")}
        program = self.host.spawn(sys.executable, "-c", SUBMIT_TWICE, text, key, env=env)
        until(lambda: not program.running, 60, "the program ends")
        self.assertTrue("the list is taken" in program.log, "the first submission failed")
        self.assertIn("the reader gets its ID", program.log)

    def test_a_reader_and_its_list_are_one_request(self) -> None:
        for key in "night", "new":
            self.assert_that_a_reader_is_taken('test,notes\nusb,"a hub\nor two"\nboot,plain\n', key)

    def test_the_last_cell_may_have_a_line_break(self) -> None:
        self.assert_that_a_reader_is_taken('test,notes\nboot,plain\nusb,"a hub\nor two"\n', "new")

    def test_a_keyed_repeat_gets_its_id_though_a_new_sweep_would_be_refused(self) -> None:
        self.assert_that_a_reader_is_taken("test\nboot\nusb\n")
