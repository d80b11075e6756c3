"""MinIO, behind a gateway that also refuses what only Amazon's S3 refuses.

MinIO checks signatures, dates and checksums. journal/signed-uploads.md has each rule's source.
"""

import http.client
import re
import shutil
import threading
import unittest
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from driver.waiting import until

from faults.cluster import Cluster
from faults.host import Host

KEYS = {
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "top-secret",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}

_MINIO_PORT = 9000
_PART_BYTES = 5 << 30
_PARTS = 10_000
_KEYS_IN_DELETE = 1_000


def refusal(method: str, target: str, headers: Message, body: bytes) -> tuple[int, str] | None:
    query = parse_qs(urlsplit(target).query, keep_blank_values=True)
    in_header = re.search("SignedHeaders=([^,]*)", headers.get("Authorization", ""))
    signed = in_header[1] if in_header else query.get("X-Amz-SignedHeaders", [""])[0]
    sent = {name.lower() for name in headers}
    must_sign = {it for it in sent if it in ("host", "content-md5") or it.startswith("x-amz-")}
    if not must_sign <= set(signed.split(";")):
        return 403, "AccessDenied"
    if "transfer-encoding" in sent:
        return 501, "NotImplemented"
    if method == "PUT" and "content-length" not in sent:
        return 411, "MissingContentLength"
    if len(body) > _PART_BYTES or not 1 <= int(query.get("partNumber", ["1"])[0]) <= _PARTS:
        return 400, "InvalidArgument"
    if "delete" in query and ("content-md5" not in sent or body.count(b"<Key>") > _KEYS_IN_DELETE):
        return 400, "InvalidRequest"
    return None


class S3:
    """A store for one test.

    Attributes:
        requests: Each request's method, the names in its query, and the gateway's refusal.
        forbidden: Only servers may use these methods, as if a policy left out a worker's network.
    """

    def __init__(self, host: Host) -> None:
        if not shutil.which("minio"):
            raise unittest.SkipTest("It needs minio.")
        self.requests: list[tuple[str, frozenset[str], str]] = []
        data = host.new_folder("minio")
        (data / "builds").mkdir()
        settings = {
            "MINIO_ROOT_USER": KEYS["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": KEYS["AWS_SECRET_ACCESS_KEY"],
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
        }
        options = (f"--address=127.0.0.1:{_MINIO_PORT}", f"--certs-dir={host.new_folder('certs')}")
        self.minio = host.spawn("minio", "server", *options, data, env=settings, name="minio")
        self.forbidden: set[str] = set()
        s3 = self

        class Gateway(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def relay(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                refused = refusal(self.command, self.path, self.headers, body)
                if "X-Amz-Signature" in self.path and self.command in s3.forbidden:
                    refused = 403, "AccessDenied"
                names = frozenset(parse_qs(urlsplit(self.path).query, keep_blank_values=True))
                s3.requests.append((self.command, names, refused[1] if refused else ""))
                if refused:
                    page = f"<Error><Code>{refused[1]}</Code></Error>".encode()
                    self.answer(refused[0], {"Content-Length": str(len(page))}, page)
                    return
                store = http.client.HTTPConnection("127.0.0.1", _MINIO_PORT)
                store.request(self.command, self.path, body or None, dict(self.headers))
                answer = store.getresponse()
                page, headers = answer.read(), dict(answer.getheaders())
                store.close()
                if headers.pop("Transfer-Encoding", None):
                    headers["Content-Length"] = str(len(page))
                self.answer(answer.status, headers, page)

            def answer(self, status: int, headers: dict[str, str], page: bytes) -> None:
                self.send_response_only(status)
                for name, value in headers.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else page)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay  # noqa: N815

        gateway = ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
        threading.Thread(target=gateway.serve_forever, daemon=True).start()
        self._endpoint = f"http://127.0.0.1:{gateway.server_port}"

    def give_to(self, cluster: Cluster) -> None:
        """Its servers must have been started with `KEYS`."""
        command = ("store", "set", "s3://builds/squall", "--endpoint", self._endpoint)
        until(lambda: cluster.squall(*command, check=False).returncode == 0, 90, "the store is set")

    def refused(self) -> list[str]:
        return [f"{method} {code}" for method, _, code in self.requests if code]
