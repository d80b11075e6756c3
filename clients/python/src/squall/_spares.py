"""Ways to the cluster besides the URLs that a client was given."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable
from queue import SimpleQueue
from urllib.parse import urlsplit

from ._position import Position
from ._server import GREETING, Attempt, Outcome, Server, refuses_token
from ._settings import Settings

_BETWEEN_SEARCHES_S = 1
_MOST_UNLISTED = 16

# With so many URLs, asking each for the list would only add handshakes to a slow start.
_ENOUGH_WAYS = 3


class Spares:
    """The servers that the cluster lists, and each address of a given name that has several.

    They may lie behind NAT, so no call waits for one. They are greeted in the background, and calls
    go only to those that have recognised the token, or at which a login can be renewed. Any threads
    may share it.
    """

    def __init__(self, settings: Settings, position: Position) -> None:
        self._position = position
        self._settings = settings
        self._found: dict[tuple[str, str | None], Server] = {}
        self._next_search_at = time.monotonic()
        self._listed = ""
        given = settings.urls
        stored = settings.login.all_urls if settings.login else []
        self._ever_listed = [url for url in stored if url not in given]

    def hear(self, listed: str) -> None:
        """Its server may be out of date, so earlier lists are kept too."""
        if listed and listed != self._listed:
            self._listed = listed
            urls = listed.split(",")
            unlisted = [url for url in self._ever_listed if url not in urls]
            self._ever_listed = urls + unlisted[:_MOST_UNLISTED]

    def known_urls(self) -> set[str]:
        """Given or listed."""
        return {*self._settings.urls, *self._ever_listed}

    def found(self) -> list[Server]:
        """The newest first."""
        return list(self._found.values())[::-1]

    def balanced(self) -> list[Server]:
        """New ways to the given URLs that may be load balancers, and so reach other servers."""
        if "," not in self._listed:
            return []
        urls = [url for url in self._settings.urls if url not in self._ever_listed]
        return [Server(url, self._settings, self._position) for url in urls]

    def search(self, informant: Server) -> None:
        if time.monotonic() < self._next_search_at:
            return
        self._next_search_at = time.monotonic() + _BETWEEN_SEARCHES_S
        for url in self._settings.urls:
            _in_background(self._greet_addresses, url)
            if not self._listed and len(self._settings.urls) < _ENOUGH_WAYS:
                _in_background(self._ask_for_list, url)
        # Behind a proxy that ends TLS, the servers' own URLs would send the token unprotected.
        scheme = urlsplit(informant.url).scheme + "://"
        for url in self._ever_listed:
            if url.startswith(scheme) and url not in self._settings.urls:
                _in_background(self._greet, url)

    def _greet_addresses(self, url: str) -> None:
        with contextlib.suppress(OSError, ValueError):
            addresses = {str(it[4][0]) for it in socket.getaddrinfo(urlsplit(url).hostname, None)}
            if len(addresses) > 1:
                for address in addresses:
                    _in_background(self._greet, url, address)

    def _ask_for_list(self, url: str) -> None:
        self.hear(self._greeted(url)[0].listed)

    def _greeted(self, url: str, address: str | None = None) -> tuple[Server, Outcome]:
        server = Server(url, self._settings, self._position, address)
        outcomes: SimpleQueue[tuple[Server, Outcome]] = SimpleQueue()
        Attempt(server, GREETING, outcomes)
        _, outcome = outcomes.get()
        server.close_idle()
        return server, outcome

    def _greet(self, url: str, address: str | None = None) -> None:
        server, outcome = self._greeted(url, address)
        if server.listed or (self._settings.login and refuses_token(outcome)):
            self._found[url, address] = self._found.pop((url, address), server)
        elif gone := self._found.pop((url, address), None):
            gone.close_idle()


def _in_background(task: Callable[..., None], *arguments: str) -> None:
    # Python 3.12.0 to 3.12.2 start no thread once the program has begun to exit.
    with contextlib.suppress(RuntimeError):
        threading.Thread(target=task, args=arguments, name="squall-search", daemon=True).start()
