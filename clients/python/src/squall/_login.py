"""The logins that `squall login` stores, which this client uses and renews as the command does."""

import json
import os
import tempfile
import threading
from collections.abc import Callable
from http import HTTPStatus
from pathlib import Path

from . import _forks
from .errors import DeniedError, UnavailableError

_Post = Callable[[dict[str, str]], tuple[int, dict[str, str]]]


class _Turns:
    """A file's lock keeps out only other processes."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        _forks.watch(self)

    def forget_parent(self) -> None:
        self.lock = threading.Lock()


_TURNS = _Turns()


class Login:
    """One cluster's. Any threads may share it."""

    def __init__(self, file: Path, fields: dict[str, str]) -> None:
        self._file = file
        self._name = fields["name"]
        self.token = fields["token"]
        self.saved_ms = fields["savedMs"]
        self.urls = fields["named"].split(",")
        self.all_urls = [*self.urls, *filter(None, fields.get("servers", "").split(","))]
        certificates = file.with_suffix(".pem")
        self.ca_file = str(certificates) if certificates.exists() else None

    def renew(self, refused: str, post: _Post) -> None:
        """Processes take turns, since a provider may let a ticket be used only once."""
        # Windows has no such module, and no `squall login` either.
        import fcntl

        try:
            with _TURNS.lock, self._file.with_suffix(".lock").open("a") as lock:
                fcntl.lockf(lock, fcntl.LOCK_EX)
                fields = _read(self._file)
                if fields is None or _owner(fields["name"]) != _owner(self._name):
                    raise self._ended("It was logged out.")
                if fields["token"] == refused:
                    fields |= self._fetch(fields, post)
                    self._write(fields)
                self.token = fields["token"]
        except OSError as error:
            raise self._ended(f"A file cannot be used: {error}.") from None

    def _fetch(self, fields: dict[str, str], post: _Post) -> dict[str, str]:
        if fields.get("ticket"):
            proof = {"ticket": fields["ticket"]}
        elif fields.get("idTokenFile"):
            proof = {"idToken": Path(fields["idTokenFile"]).read_text().strip()}
        else:
            raise self._ended("The provider offers no renewal.")
        status, reply = post(proof)
        if status == HTTPStatus.OK:
            if _owner(reply.get("name", "")) != _owner(self._name):
                raise self._ended("Its renewal is for somebody else.")
            return {name: str(value) for name, value in reply.items()}
        message = reply.get("message", f"HTTP {status}")
        if status < HTTPStatus.TOO_MANY_REQUESTS:
            raise self._ended(message)
        raise UnavailableError(message)

    def _write(self, fields: dict[str, str]) -> None:
        # A temporary file is its owner's alone.
        handle, draft = tempfile.mkstemp(dir=self._file.parent, prefix=".draft")
        try:
            with os.fdopen(handle, "w") as out:
                json.dump(fields, out)
                out.flush()
                os.fsync(handle)
            Path(draft).replace(self._file)
        finally:
            Path(draft).unlink(missing_ok=True)

    def _ended(self, why: str) -> DeniedError:
        return DeniedError(
            f"The login of {self._name} has ended, and cannot be renewed. {why}"
            " Run 'squall login', or 'squall logout'."
        )


def stored() -> list[Login]:
    """The latest first."""
    folder = Path(os.environ.get("SQUALL_LOGINS") or Path.home() / ".squall" / "logins")
    found = [Login(file, fields) for file in folder.glob("*.json") if (fields := _read(file))]
    return sorted(found, key=lambda login: login.saved_ms, reverse=True)


def _read(file: Path) -> dict[str, str] | None:
    try:
        fields: dict[str, str] = json.loads(file.read_bytes())
        if {"name", "token", "named", "savedMs"} <= fields.keys():
            return fields
    except FileNotFoundError:
        return None
    except (OSError, ValueError, AttributeError):
        pass
    raise ValueError(f"{file} cannot be read. Delete it, and run 'squall login'.")


def _owner(name: str) -> str:
    """A person can change the label before the colon."""
    return name.partition(":")[2]
