"""What the audit needs of a cluster, however it was made."""

import os
from abc import ABC, abstractmethod
from contextlib import ExitStack
from pathlib import Path

from driver.ports import free_ports
from driver.processes import SQUALL, Ended, Process, run
from driver.waiting import eventually

from audit.api import Addresses, Api, Token
from audit.record import Recorder


def squall(*arguments: str, env: dict[str, str] | None = None, stdin: str = "") -> Ended:
    variables = os.environ | (env or {})
    return run(SQUALL, *arguments, check=False, env=variables, stdin=stdin, within_s=600)


class Cluster(ABC):
    """Starts its servers, and records in FOLDER/record.jsonl.gz. Call `close` at the end."""

    addresses: Addresses
    admin_token: Token
    worker_token: Token

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.folder = folder
        self.home = folder / "cluster"
        self.record_path = folder / "record.jsonl.gz"
        self.servers: list[Process] = []
        self.workers: list[Process] = []
        with ExitStack() as cleanup:
            self._cleanup = cleanup
            self.port = cleanup.enter_context(free_ports())
            self.recorder = Recorder(self.record_path)
            cleanup.callback(self.recorder.close)
            cleanup.callback(self._stop_all)
            self._start()
            self._cleanup = cleanup.pop_all()

    @abstractmethod
    def _start(self) -> None:
        """Starts the servers, and sets the addresses and the tokens."""

    @property
    def urls(self) -> list[str]:
        return self.addresses.urls

    def api(self, secret: str | None = None, timeout_s: float = 30) -> Api:
        return self._api(self.admin_token if secret is None else Token("other", secret), timeout_s)

    def worker_api(self, timeout_s: float = 30) -> Api:
        return self._api(self.worker_token, timeout_s)

    def extra_recorder(self, name: str) -> Recorder:
        """For calls that the checks are not to see. It writes FOLDER/NAME.jsonl.gz."""
        recorder = Recorder(self.folder / f"{name}.jsonl.gz")
        self._cleanup.callback(recorder.close)
        return recorder

    def squall(self, *arguments: str, stdin: str = "", secret: str = "") -> Ended:
        token = Token("other", secret) if secret else self.admin_token
        env = self._environment(token) | {"SQUALL_CONFIG": str(self.home / "cluster.toml")}
        return squall(*arguments, env=env, stdin=stdin)

    def spawn(self, name: str, *arguments: str) -> Process:
        """Starts a command that runs on, and writes to FOLDER/NAME.log."""
        process = Process([SQUALL, *arguments], self.folder / f"{name}.log")
        self._cleanup.callback(process.stop)
        process.start(self._environment(self.admin_token))
        return process

    def add_worker(self, name: str, *options: str, env: dict[str, str] | None = None) -> Process:
        command = [SQUALL, "worker", "--name", name, "--work-dir", str(self.folder / name)]
        worker = Process([*command, "--no-cleaner", *options], self.folder / f"{name}.log")
        self.workers.append(worker)
        self.start_worker(worker, env)
        return worker

    def start_worker(self, worker: Process, env: dict[str, str] | None = None) -> None:
        worker.start(self._environment(self.worker_token) | (env or {}))

    def await_health(self, within_s: float, quality: str = "healthy") -> bool:
        """Waits until every server says that it has caught up, and that the cluster is so."""
        api = self.api(timeout_s=5)

        def whole(server: int) -> bool:
            return api.call("/healthz", server=server).ok and bool(
                api.call("/v1/cluster", server=server).reply.get(quality)
            )

        return eventually(lambda: all(map(whole, self.addresses.members)), within_s)

    def close(self) -> None:
        self._cleanup.close()

    def _api(self, token: Token, timeout_s: float) -> Api:
        api = Api(self.addresses, token, self.recorder, timeout_s)
        self._cleanup.callback(api.close)
        return api

    def _environment(self, token: Token) -> dict[str, str]:
        urls = (self.urls[server] for server in self.addresses.members)
        return {"SQUALL_SERVERS": ",".join(urls), "SQUALL_TOKEN": token.secret}

    def _stop_all(self) -> None:
        for process in self.workers + self.servers:
            process.stop()
