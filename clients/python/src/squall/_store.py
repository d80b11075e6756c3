"""Requests to the store, side by side, which are repeated while it is unavailable."""

import contextlib
import hashlib
import http.client
import os
import random
import re
import threading
import time
from base64 import b64encode
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from pathlib import Path
from urllib.parse import unquote, urlsplit

from . import errors
from ._json import Json

CHUNK_BYTES = 1 << 20

_STREAMS = 8
_SILENCE_S = 30
_ENOUGH_FAILURES = 4
_FOLDER_BITS = 0o2777
_FILE_BITS = 0o666

Progress = Callable[[int], object]
"""Is told, on any thread, how many more bytes have been moved."""

Read = Callable[[int], bytes]

Content = Callable[[int, int], Iterable[bytes]]
"""Gives so many bytes of an object, from an offset."""


class Part:
    """The stretch of an object that one request stores."""

    def __init__(self, content: Content, offset: int, count: int) -> None:
        self.offset = offset
        self.count = count
        self._content = content
        self._md5 = ""

    def read(self) -> Iterable[bytes]:
        return self._content(self.offset, self.count)

    def md5(self) -> str:
        """In base64. The first call reads the part."""
        if not self._md5:
            md5 = hashlib.md5(usedforsecurity=False)
            for chunk in self.read():
                md5.update(chunk)
            self._md5 = b64encode(md5.digest()).decode()
        return self._md5


class StoreDownError(Exception):
    """The same request may succeed later."""


class AbsentError(Exception):
    """The object has gone, or is shorter than it should be."""


class Store:
    """One transfer's threads and connections."""

    def __init__(
        self, call: Callable[[str, Json], Json], patience_s: float, progress: Progress | None
    ) -> None:
        self.call = call
        self._patience_s = patience_s
        self._progress = progress
        self._threads = ThreadPoolExecutor(_STREAMS, "squall-transfer")
        self._connections: dict[tuple[int, str], http.client.HTTPConnection] = {}
        self._succeeded_at = time.monotonic()

    def close(self) -> None:
        self._threads.shutdown(cancel_futures=True)
        for connection in self._connections.values():
            connection.close()

    def on_moved(self, count: int) -> None:
        self._succeeded_at = time.monotonic()
        if self._progress:
            self._progress(count)

    def persist(self, one_round: Callable[[], object]) -> None:
        """Repeats a round while the store is unavailable. Each must keep what earlier ones did."""
        self._succeeded_at = time.monotonic()
        while True:
            try:
                one_round()
            except StoreDownError as down:
                waited_s = time.monotonic() - self._succeeded_at
                if waited_s >= self._patience_s:
                    raise errors.StoreUnavailableError(
                        f"The store is unavailable: {down}"
                    ) from None
                time.sleep(random.uniform(0.5, 1) * min(4, 0.05 + waited_s))
            else:
                return

    def run(self, steps: Sequence[Callable[[], object]]) -> None:
        """Returns once all have succeeded. A few failures in a row end the round."""
        failures: list[StoreDownError] = []
        in_a_row = 0

        def attempt(step: Callable[[], object]) -> None:
            nonlocal in_a_row
            if in_a_row < _ENOUGH_FAILURES:
                try:
                    step()
                    in_a_row = 0
                except StoreDownError as down:
                    failures.append(down)
                    in_a_row += 1

        list(self._threads.map(attempt, steps))
        if failures:
            raise failures[-1]

    def put(self, url: str, folder: str, part: Part) -> str:
        """Stores one part, and returns its ETag."""
        if url.startswith("file:"):
            _write(_mounted(url, folder), Path(folder), part.offset, part.read())
            _mounted(url, folder)
            return ""
        headers = {"Content-Length": str(part.count), "Content-MD5": part.md5()}
        with self._request("PUT", url, headers, part.read()) as answer:
            if answer.status >= HTTPStatus.MULTIPLE_CHOICES:
                raise _refusal(answer, "NoSuchUpload")
            etag = answer.getheader("ETag", "")
            with _at_store():
                if answer.read(1) or not etag:
                    raise StoreDownError("something other than the store answered")
            return etag

    @contextlib.contextmanager
    def get(self, url: str, folder: str, offset: int, count: int) -> Iterator[Read]:
        """Opens a stretch that is not empty. Each read gives just as many bytes as it asks for."""
        if url.startswith("file:"):
            path = _mounted(url, folder)
            with _at_store():
                if not path.exists():
                    _mounted(url, folder)
                    raise AbsentError("is missing")
                file = path.open("rb")
            with file:
                file.seek(offset)
                yield _exactly(file.read, AbsentError("is cut short"))
            return
        with self._request("GET", url, {"Range": f"bytes={offset}-{offset + count - 1}"}) as answer:
            # Any other answer of 200 is a proxy's own page.
            whole = answer.status == HTTPStatus.OK and offset == 0 and answer.length == count
            if answer.status == HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE:
                raise AbsentError("is cut short")
            if answer.status != HTTPStatus.PARTIAL_CONTENT and not whole:
                raise _refusal(answer, "NoSuchKey")
            if answer.length is not None and answer.length < count:
                raise AbsentError("is cut short")
            yield _exactly(answer.read, StoreDownError("the connection ended early"))

    @contextlib.contextmanager
    def _request(
        self, method: str, url: str, headers: dict[str, str], body: Iterable[bytes] | None = None
    ) -> Iterator[http.client.HTTPResponse]:
        parts = urlsplit(url)
        key = (threading.get_ident(), parts.netloc)
        if key not in self._connections:
            is_tls = parts.scheme == "https"
            kind = http.client.HTTPSConnection if is_tls else http.client.HTTPConnection
            self._connections[key] = kind(parts.netloc, timeout=_SILENCE_S)
        connection = self._connections[key]
        answer = None
        try:
            with _at_store():
                connection.request(method, f"{parts.path}?{parts.query}", body, headers)
                answer = connection.getresponse()
            yield answer
        finally:
            if answer is None or not answer.isclosed():
                connection.close()


@contextlib.contextmanager
def _at_store() -> Iterator[None]:
    try:
        yield
    except (OSError, http.client.HTTPException) as e:
        raise StoreDownError(f"{type(e).__name__}: {e}") from e


def _exactly(read: Read, if_short: Exception) -> Read:
    def read_all(count: int) -> bytes:
        with _at_store():
            data = read(count)
        if len(data) < count:
            raise if_short
        return data

    return read_all


def _refusal(answer: http.client.HTTPResponse, absent_code: str) -> Exception:
    """A proxy answers 404 too while the store behind it is away, but it gives no code."""
    with _at_store():
        found = re.search(rb"<Code>(\w+)</Code>", answer.read(4_096))
    code = found[1].decode() if found else ""
    if code == absent_code:
        return AbsentError("is missing")
    return StoreDownError(f"it answered {answer.status} {code}".strip())


def _mounted(url: str, folder: str) -> Path:
    if not Path(folder).exists():
        raise StoreDownError(f"this machine lacks {folder}. All machines must share that folder")
    return Path(unquote(urlsplit(url).path))


def _share(made: Path, model: os.stat_result, bits: int) -> None:
    """Other users write and delete here too. Only root may give a file away."""
    handle = os.open(made, os.O_RDONLY | os.O_NOFOLLOW)
    try:
        with contextlib.suppress(OSError):
            os.fchown(handle, model.st_uid if os.geteuid() == 0 else -1, model.st_gid)
        with contextlib.suppress(OSError):
            os.fchmod(handle, model.st_mode & bits)
    finally:
        os.close(handle)


def _write(path: Path, root: Path, offset: int, body: Iterable[bytes]) -> None:
    with _at_store():
        model = root.parent.stat()
        for folder in reversed(path.parents):
            if not folder.is_dir():
                folder.mkdir(exist_ok=True)
                _share(folder, model, _FOLDER_BITS)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
            _share(path, model, _FILE_BITS)
            file.seek(offset)
            file.writelines(body)
        for synced in (path, *path.parents):
            handle = os.open(synced, os.O_RDONLY)
            try:
                os.fsync(handle)
            finally:
                os.close(handle)
            if root.is_relative_to(synced):
                return
