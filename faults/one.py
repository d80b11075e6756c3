"""Runs the test argv[1] in the folder argv[2], inside the namespaces that were made for it."""

import os
import sys
import traceback
import unittest
from pathlib import Path

from faults.case import FaultTest
from faults.verdicts import Verdict, judge


def main(name: str, folder: Path) -> None:
    (test,) = unittest.TestLoader().loadTestsFromName(name)
    assert isinstance(test, unittest.TestCase)
    FaultTest.isolated_in = folder
    method = getattr(test, name.rpartition(".")[2])
    error = None
    try:
        test.debug()
    except Exception as raised:
        error = raised
    verdict, line = judge(error, getattr(method, "known_issue", None))
    if error and verdict is Verdict.FAILED:
        traceback.print_exception(error)
    print(line, flush=True)
    # A test's threads may still be waiting for its servers.
    os._exit(verdict.value)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
