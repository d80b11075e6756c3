"""Finding a cluster the way that the `squall` command does."""

import json
import os
import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from . import _login

_TOKEN = re.compile(r"([!-\-/-~]+)(?:\.([\w-]{43}))?", re.ASCII)


@dataclass(frozen=True)
class Settings:
    urls: list[str]
    secret: str = field(repr=False)
    pin: str | None
    ca_file: str | None
    login: _login.Login | None = None

    def latest_secret(self) -> str:
        return self.login.token if self.login else self.secret


@dataclass(frozen=True)
class _LocalCluster:
    """What a client needs of the cluster.json that `squall up` writes."""

    urls: list[str]
    token: str = field(repr=False)


def resolve(
    servers: str | Sequence[str] | None,
    token: str | None,
    ca_file: str | os.PathLike[str] | None,
    cluster: str | os.PathLike[str] | None,
) -> Settings:
    """Takes each from its argument, or else its variable, or else a login or the local cluster."""
    # An argument beats a variable, so `cluster` hides those that name another cluster.
    variables = os.environ if cluster is None else {}
    named = variables.get("SQUALL_CLUSTER") if cluster is None else os.fspath(cluster)
    if cluster is not None and not named:
        raise ValueError("The cluster's folder is empty text. Give the --dir of 'squall up'.")
    folder = Path(named) if named else Path.home() / ".squall" / "local"
    if servers is None:
        servers = variables.get("SQUALL_SERVERS") or _servers_in(folder, is_named=bool(named))
    listed = servers.split(",") if isinstance(servers, str) else servers
    urls = [url.strip() for url in listed if url.strip()]
    if not urls:
        raise ValueError("No server is named. Give at least one URL.")
    if token is not None and not token.strip():
        raise ValueError("The token is empty text. Is a variable unset? Give one, or pass None.")
    token = token or variables.get("SQUALL_TOKEN")
    login = None if token else _login_for(urls)
    token = token or (login.token if login else _token_in(folder, urls))
    parts = _TOKEN.fullmatch(token.strip())
    if not parts:
        raise ValueError("The token is cut short or has stray characters. Copy it again, whole.")
    ca_path = os.fspath(ca_file) if ca_file else os.environ.get("SQUALL_CA_FILE") or None
    return Settings(urls, parts[1], parts[2], ca_path or (login.ca_file if login else None), login)


def _login_for(urls: list[str]) -> _login.Login | None:
    """A login's token is never sent to other servers than its own."""
    return next((it for it in _login.stored() if _has_all(it.all_urls, urls)), None)


def _servers_in(folder: Path, is_named: bool) -> list[str]:
    local = _read(folder)
    if local is None and not is_named and (logins := _login.stored()):
        return logins[0].urls
    if local is None:
        raise ValueError(
            f"No servers are named, and {folder} holds no local cluster."
            " Start one with 'squall up', or set SQUALL_SERVERS and SQUALL_TOKEN."
        )
    return local.urls


def _token_in(folder: Path, urls: list[str]) -> str:
    """The local cluster's token is never sent to other servers than its own."""
    local = _read(folder)
    if local is None or not _has_all(local.urls, urls):
        raise ValueError("There is no token. Pass token=, set SQUALL_TOKEN, or run 'squall login'.")
    return local.token


def _read(folder: Path) -> _LocalCluster | None:
    file = folder / "cluster.json"
    try:
        cluster = json.loads(file.read_bytes())
        return _LocalCluster([server["url"] for server in cluster["servers"]], cluster["token"])
    except FileNotFoundError:
        return None
    except (OSError, ValueError, LookupError, TypeError) as error:
        raise ValueError(f"{file} cannot be read: {error}") from None


def _has_all(known: list[str], urls: list[str]) -> bool:
    return set(map(_address, urls)) <= set(map(_address, known))


def _address(url: str) -> tuple[str, str | None, int | None]:
    parts = urlsplit(url)
    return parts.scheme, parts.hostname, parts.port or (443 if parts.scheme == "https" else 80)
