"""Suites that report their cases and tell a webhook, while other teams' tokens read them."""

import base64
import hmac
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from driver.waiting import eventually

from audit.api import Api, Token, is_idle
from audit.load.crowd import Crowd
from audit.load.outsiders import PATIENCE_S, Outsider
from audit.record import Json

PRIVATE = "a-private-value"
_TESTS = 6

# It exits with 0 whatever its cases say. Each letter of CASES is one: passed, failed or skipped.
_SUITE = """
echo "$SQUALL_EPOCH" >> "$LEDGER/$SQUALL_JOB_ID"
cp shipped new && mv new "$SQUALL_CHECKPOINT"
sleep 4
echo 1..3 > report.tap
for case in $CASES; do
  n=$((n + 1))
  case $case in p) echo "ok $n c$n";; f) echo "not ok $n c$n";; s) echo "ok $n c$n # SKIP";; esac
done >> report.tap
"""
_CASES = ("p p p", "p s p", "p f p", "f s f", "p p")


class Integrator(Outsider):
    """Runs one job or sweep at a time, on the builds' workers."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._ledger = crowd.cluster.folder / f"{self.name}-ledger"
        self._ledger.mkdir()
        self._told: set[str] = set()
        self._gates: dict[str, Json] = {}
        self._receiver = self._listen()
        url = f"http://127.0.0.1:{self._receiver.server_port}/"
        webhook = self.insist("/v1/webhooks", {"name": self.name, "url": url, "key": self.mark()})
        self._key = base64.b64decode(webhook["secret"].removeprefix("whsec_"))
        self._strangers = [
            self._stranger({"role": "ROLE_USER", "queuePrefix": "team-"}),
            self._stranger({"role": "ROLE_READ_ONLY"}),
        ]

    def step(self) -> None:
        once = self.dice.random() < 0.5
        selector = {"id": self._start(once)}
        self._peek(selector)
        ended = eventually(lambda: is_idle(self.api.call("/v1/query/count", selector)), PATIENCE_S)
        self._expect("a suite with reports ends", ended, selector)
        self._peek(selector)
        jobs = [self._describe(view) for view in self.api.all_jobs(selector=selector)]
        sweep = self.insist(f"/v1/sweeps/{selector['id']}") if len(jobs) > 1 else None
        self._gates[selector["id"]] = {"once": once, "jobs": jobs, "sweep": sweep}

    def clear(self) -> None:
        eventually(lambda: self._told >= self._gates.keys(), PATIENCE_S)
        for gate_id, gate in self._gates.items():
            self.note("gate", id=gate_id, **gate)
        self._receiver.shutdown()
        self._receiver.server_close()
        super().clear()

    def _start(self, once: bool) -> str:
        cases = self.dice.choices(_CASES[: self.dice.choice((2, len(_CASES)))], k=_TESTS)
        env = {"LEDGER": str(self._ledger), "KEY": PRIVATE}
        job: Json = {"command": ["sh", "-c", _SUITE], "require": {"kind": "files"}} | self._queue
        job |= {"reports": ["tap:report.tap"], "notify": self.name, "atMostOnce": once}
        job |= {"outputs": ["report.tap"], "keepCheckpoint": True}
        shipped = {"path": "shipped", "data": base64.b64encode(PRIVATE.encode()).decode()}
        request: Json = {"key": self.mark(), "files": {"files": [shipped]}}
        if self.dice.random() < 0.4:
            request["jobs"] = [job | {"env": env | {"CASES": cases[0]}}]
            return str(self.insist("/v1/jobs", request)["ids"][0])
        request["job"] = job | {"env": env | {"CASES": "{cases}"}}
        request["product"] = [{"name": "cases", "values": cases}]
        return str(self.insist("/v1/sweeps", request)["id"])

    def _describe(self, view: Json) -> Json:
        (self._ledger / view["id"]).touch()
        return {
            "view": view | {"spec": {}},
            "cases": view["spec"]["env"]["CASES"].split(),
            "starts": (self._ledger / view["id"]).read_text().split(),
        }

    def _peek(self, selector: Json) -> None:
        view = next(self.api.all_jobs(selector=selector))
        job, query = f"/v1/jobs/{view['id']}", {"selector": selector}
        reads: dict[str, Json | None] = {job: None, "/v1/query/jobs": {"ids": [view["id"]]}}
        reads |= {f"/v1/query/{what}": query for what in ("list", "follow", "failures")}
        reads |= {f"/v1/sweeps/{selector['id']}": None, f"{job}/explain": None}
        closed: dict[str, Json | None] = {f"{job}/checkpoint": None, f"{job}/files": None}
        for file in view.get("result", {}).get("files", []):
            closed["/v1/objects/download"] = {"names": [file["object"]]}
            closed["/v1/objects/read"] = {"name": file["object"], "bytes": 4}
        for path, request in (reads | closed).items():
            call = self.dice.choice(self._strangers).call(path, request)
            self.note("peek", path=path, closed=path in closed, status=call.status, got=call.reply)

    def _stranger(self, rights: Json) -> Api:
        token = self.insist("/v1/tokens", self.token_request(rights))
        api = self._connect()
        api.token = Token(token["name"], token["secret"])
        return api

    def _listen(self) -> ThreadingHTTPServer:
        hear = self._hear

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                self.send_response_only(hear(self))
                self.end_headers()

        receiver = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        return receiver

    def _hear(self, post: BaseHTTPRequestHandler) -> int:
        """Turns one event in five away, so that it must be repeated."""
        headers, body = post.headers, post.rfile.read(int(post.headers["Content-Length"]))
        signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
        due = "v1," + base64.b64encode(hmac.digest(self._key, signed, "sha256")).decode()
        event, taken = json.loads(body), self.dice.random() < 0.8
        self.note("event", event=event, taken=taken, genuine=due == headers["webhook-signature"])
        if taken:
            self._told.add(event["id"])
        return 204 if taken else 503
