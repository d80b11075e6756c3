"""Finding a cluster the way that the `squall` command does."""

import json
import os
import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

_TOKEN = re.compile(r"([!-\-/-~]+)(?:\.([\w-]{43}))?", re.ASCII)


@dataclass(frozen=True)
class Settings:
    urls: list[str]
    secret: str = field(repr=False)
    pin: str | None
    ca_file: str | None


def resolve(
    servers: str | Sequence[str] | None,
    token: str | None,
    ca_file: str | os.PathLike[str] | None,
) -> Settings:
    """Takes each from its argument, or else its variable. With no servers, the local cluster."""
    if servers is None:
        servers = os.environ.get("SQUALL_SERVERS") or None
    token = token or os.environ.get("SQUALL_TOKEN")
    if servers is None:
        servers, local_token = _local_cluster()
        token = token or local_token
    if not token:
        raise ValueError("There is no token. Pass token=, or set SQUALL_TOKEN.")
    parts = _TOKEN.fullmatch(token.strip())
    if not parts:
        raise ValueError("The token is cut short or has stray characters. Copy it again, whole.")
    listed = servers.split(",") if isinstance(servers, str) else servers
    urls = [url.strip() for url in listed if url.strip()]
    if not urls:
        raise ValueError("No server is named. Give at least one URL.")
    ca_path = os.fspath(ca_file) if ca_file else os.environ.get("SQUALL_CA_FILE") or None
    return Settings(urls, parts[1], parts[2], ca_path)


def _local_cluster() -> tuple[list[str], str]:
    try:
        cluster = json.loads((Path.home() / ".squall/local/cluster.json").read_bytes())
    except FileNotFoundError:
        raise ValueError(
            "No cluster is named. Set SQUALL_SERVERS and SQUALL_TOKEN, or run 'squall up'."
        ) from None
    return [server["url"] for server in cluster["servers"]], cluster["token"]
