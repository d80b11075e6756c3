"""The client finds its cluster as the `squall` command does."""

import json
import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from squall import _settings

HOME, OTHER, REMOTE = (f"http://127.0.0.1:{port}" for port in (1, 2, 3))


class SettingsTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.home = folder.name
        self.other = f"{self.home}/other"
        for path, url, token in ((".squall/local", HOME, "home"), ("other", OTHER, "other")):
            Path(self.home, path).mkdir(parents=True)
            cluster = {"token": token, "servers": [{"url": url}]}
            Path(self.home, path, "cluster.json").write_text(json.dumps(cluster))

    def find(self, cluster: str | None = None, **variables: str) -> tuple[list[str], str]:
        with mock.patch.dict(os.environ, {"HOME": self.home, **variables}, clear=True):
            settings = _settings.resolve(None, None, None, cluster)
        return settings.urls, settings.secret

    def test_the_variable_names_the_local_cluster(self) -> None:
        self.assertEqual(self.find(SQUALL_CLUSTER=""), ([HOME], "home"))
        self.assertEqual(self.find(SQUALL_CLUSTER=self.other), ([OTHER], "other"))

    def test_a_login_is_for_its_own_servers_and_names_them_only_if_nothing_else_does(self) -> None:
        logins = Path(self.home, ".squall/logins")
        logins.mkdir()
        login = {"name": "a:b", "token": "mine", "savedMs": "1", "named": REMOTE, "servers": OTHER}
        (logins / "one.json").write_text(json.dumps(login))

        self.assertEqual(self.find(), ([HOME], "home"))
        self.assertEqual(self.find(self.other), ([OTHER], "mine"))
        self.assertEqual(self.find(SQUALL_SERVERS=REMOTE, SQUALL_TOKEN="t"), ([REMOTE], "t"))
        with self.assertRaisesRegex(ValueError, "There is no token"):
            self.find(SQUALL_SERVERS=f"{REMOTE},{HOME}")
        Path(self.home, ".squall/local/cluster.json").unlink()
        self.assertEqual(self.find(), ([REMOTE], "mine"))

    def test_a_named_folder_with_no_cluster_never_falls_back(self) -> None:
        with self.assertRaisesRegex(ValueError, "missing holds no local cluster"):
            self.find(SQUALL_CLUSTER=f"{self.home}/missing")

    def test_named_servers_beat_the_variable_and_the_argument_beats_them(self) -> None:
        remote = {"SQUALL_SERVERS": REMOTE, "SQUALL_TOKEN": "t", "SQUALL_CLUSTER": self.other}
        self.assertEqual(self.find(None, **remote), ([REMOTE], "t"))
        self.assertEqual(self.find(self.other, **remote), ([OTHER], "other"))

    def test_the_local_token_goes_only_to_its_own_servers(self) -> None:
        self.assertEqual(self.find(SQUALL_SERVERS=f"{HOME}/"), ([f"{HOME}/"], "home"))
        with self.assertRaisesRegex(ValueError, "no token"):
            self.find(SQUALL_SERVERS=f"{HOME},{REMOTE}")
