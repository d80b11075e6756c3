"""The audit's own client, against two mocks of a server."""

import socket
import ssl
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from driver.folders import InitFolder

from audit.api import Addresses, Api, Token
from audit.record import NO_ANSWER, Recorder

_WITHIN_S = 60
_MORE_THAN_BUFFERS_HOLD = bytes(64 << 20)


def _serve(listener: socket.socket, tls: ssl.SSLContext, answers: int) -> None:
    """It hangs up at the first request that it does not answer."""
    listener.settimeout(_WITHIN_S)
    with tls.wrap_socket(listener.accept()[0], server_side=True) as link:
        for _ in range(answers):
            link.recv(1 << 16)
            # Only a read that has to wait consults OpenSSL's earlier errors.
            time.sleep(0.2)
            link.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
        link.recv(1)


class ApiTest(unittest.TestCase):
    def test_a_server_that_hangs_up_fails_no_call_to_another(self) -> None:
        stack = ExitStack()
        self.addCleanup(stack.close)
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="squall-audit-")))
        made = InitFolder(folder / "cluster", {"a": "127.0.0.1:7400"}, "--tls")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(made.path / "a/server.pem", made.path / "a/server.key")
        background, urls = stack.enter_context(ThreadPoolExecutor(2)), []
        for answers in (0, 2):
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            background.submit(_serve, listener, tls, answers)
            urls.append(f"https://127.0.0.1:{listener.getsockname()[1]}")
        recorder = stack.enter_context(closing(Recorder(folder / "record.jsonl.gz")))
        addresses = Addresses(urls, [0, 1], made.trust())
        api = stack.enter_context(closing(Api(addresses, Token("", ""), recorder, _WITHIN_S)))

        self.assertEqual(200, api.call("/healthz", server=1).status)
        self.assertEqual(NO_ANSWER, api.send("/v1/jobs", _MORE_THAN_BUFFERS_HOLD, server=0).status)
        self.assertEqual(200, api.call("/healthz", server=1).status)
