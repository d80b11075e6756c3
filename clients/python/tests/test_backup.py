"""Backups, against a scripted server."""

import tempfile
import unittest

from scripted import scripted
from squall import Client


class BackupTest(unittest.TestCase):
    def test_it_passes_on_the_warning_that_objects_have_no_pin(self) -> None:
        page = {"data": "AA==", "warning": "This backup does not pin them."}
        with (
            tempfile.TemporaryDirectory() as folder,
            scripted(lambda _path, _body: (200, page)) as url,
            Client(url, "token") as client,
            self.assertLogs("squall") as logs,
        ):
            client.back_up(f"{folder}/backup")
        self.assertIn("does not pin", logs.output[0])
