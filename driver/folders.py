"""The folders that `squall cluster init` and `squall up` make, and the commands that use them."""

import json
import os
import ssl
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from driver.processes import SQUALL, Env, Process, run


class InitFolder:
    """Founds a cluster of these servers, each a name and an address. None is started."""

    def __init__(
        self, path: Path, servers: Mapping[str, str], *options: object, env: Env = os.environ
    ) -> None:
        self.path = path
        founders = [f"--server={name}={address}" for name, address in servers.items()]
        run(SQUALL, "cluster", "init", "--dir", path, *founders, *options, env=env)
        self.token = (path / "admin.token").read_text().strip()
        self.worker_token = (path / "worker.token").read_text().strip()
        self.scheme = "https" if "--tls" in options else "http"

    def trust(self) -> ssl.SSLContext | None:
        authority = self.path / "ca.pem"
        return ssl.create_default_context(cafile=authority) if self.scheme == "https" else None

    def adding(self, name: str, address: str) -> list[str]:
        """The arguments that admit a server and write its folder."""
        return ["cluster", "add", "--dir", str(self.path), f"--server={name}={address}"]


def server_command(folder: Path) -> list[str]:
    return [str(SQUALL), "server", "--config", str(folder / "server.toml")]


def spare_command(folder: Path, address: str, urls: str, token: Path) -> list[str]:
    places = ["--listen", address, "--data", str(folder)]
    return [str(SQUALL), "server", "--join", urls, "--token-file", str(token), *places]


class UpFolder:
    """Runs `squall up`, and knows what that started only through its cluster.json."""

    def __init__(self, path: Path, *options: object) -> None:
        self.path = path
        try:
            run(SQUALL, "up", "--dir", path, *options, within_s=600)
        except AssertionError:
            self.down()
            raise
        self.layout: dict[str, Any] = json.loads((path / "cluster.json").read_bytes())
        self.urls: list[str] = [server["url"] for server in self.layout["servers"]]
        self.token: str = self.layout["token"]
        self.worker_token: str = self.layout["workerToken"]

    def adopt(self, kind: str, logs: Path) -> list[Process]:
        """Its "servers" or its "workers". If started again, they write to the folder `logs`."""
        return [
            Process(part["command"], logs / f"{kind}-{number}.log", part["pid"])
            for number, part in enumerate(self.layout.get(kind, []))
        ]

    def down(self) -> None:
        run(SQUALL, "down", "--dir", self.path, check=False)
