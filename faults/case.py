"""What every test here starts from."""

import unittest
from pathlib import Path
from typing import ClassVar

from faults.cluster import Cluster
from faults.host import Host


class FaultTest(unittest.TestCase):
    """A test may take any port and mount anything. All that it starts ends with it."""

    isolated_in: ClassVar[Path | None] = None

    def setUp(self) -> None:
        if self.isolated_in is None:
            self.skipTest("it needs namespaces of its own, which `python3 -m faults` makes as root")
        self.host = Host(self.isolated_in)

    def cluster(self, names: str = "abc", *options: object) -> Cluster:
        """A cluster that is running. `options` are those of `cluster init`."""
        cluster = Cluster(self.host, names, *options)
        cluster.start(names)
        cluster.await_health()
        return cluster
