"""Renewing a stored login, against scripted servers."""

import json
import os
import socket
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from scripted import Json, scripted
from squall import Client, DeniedError, JobSpec, UnavailableError

JOB = JobSpec(["true"])
REFUSED = 401, {"code": "UNAUTHENTICATED", "message": "The token has expired."}
RENEWED = 200, {"name": "dev:1", "token": "new"}
PROVIDER_DOWN = 503, {"message": "The provider does not answer."}


class LoginTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.file = Path(folder.name, "one.json")
        variables = mock.patch.dict(os.environ, SQUALL_LOGINS=folder.name, SQUALL_TOKEN="")
        variables.start()
        self.addCleanup(variables.stop)
        self.renewals: list[tuple[int, Json]] = []

    def answer(self, path: str, _: Json) -> tuple[int, Json]:
        if path == "/v1/login":
            return self.renewals.pop(0) if self.renewals else RENEWED
        is_renewed = json.loads(self.file.read_bytes())["token"] == "new"
        return (200, {"ids": ["j1"]}) if is_renewed else REFUSED

    def client(self, named: list[str], listed: str = "") -> Client:
        login = {"name": "dev:1", "token": "old", "ticket": "t", "savedMs": "1", "servers": listed}
        self.file.write_text(json.dumps(login | {"named": ",".join(named)}))
        client = Client(named, give_up_after_s=30)
        self.addCleanup(client.close)
        client._cluster.favourite = client._cluster.servers[0]
        return client

    def address(self, *, is_frozen: bool) -> str:
        taken = socket.socket()
        self.addCleanup(taken.close)
        taken.bind(("127.0.0.1", 0))
        if is_frozen:
            taken.listen()
        return f"http://127.0.0.1:{taken.getsockname()[1]}"

    def test_it_is_renewed_at_a_listed_server_once_the_named_one_is_gone(self) -> None:
        with scripted(self.answer, on_get=REFUSED) as url:
            self.assertEqual("j1", self.client([self.address(is_frozen=False)], url).submit(JOB))

    def test_it_is_renewed_beside_a_frozen_server(self) -> None:
        with scripted(self.answer) as url:
            self.assertEqual("j1", self.client([self.address(is_frozen=True), url]).submit(JOB))

    def test_a_renewal_outlasts_an_outage_of_the_provider(self) -> None:
        self.renewals = [PROVIDER_DOWN] * 10
        with scripted(self.answer) as url:
            self.assertEqual("j1", self.client([url]).submit(JOB))

    def test_a_refused_renewal_ends_the_call_and_keeps_any_doubt(self) -> None:
        self.renewals = [REFUSED] * 2
        with scripted(self.answer) as url:
            with self.assertRaisesRegex(DeniedError, "has ended"):
                self.client([url]).submit(JOB)
            with self.assertRaisesRegex(UnavailableError, "may have taken effect"):
                self.client([self.address(is_frozen=True), url]).submit(JOB)
