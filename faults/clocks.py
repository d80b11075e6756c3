"""Wrong wall clocks for single processes, by Debian's libfaketime."""

import unittest
from pathlib import Path

from faults.host import Host


class WrongClock:
    """A process that is started with `env` has it. The monotonic clock stays true."""

    def __init__(self, host: Host, seconds: int = 0) -> None:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
        if library is None:
            raise unittest.SkipTest("It needs libfaketime.")
        self._file = host.new_path("clock")
        self.set(seconds)
        self.env = {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(self._file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "FAKETIME_DISABLE_SHM": "1",
            "NO_FAKE_STAT": "1",
        }

    def set(self, seconds: int) -> None:
        """It takes effect within two seconds."""
        draft = self._file.with_suffix(".new")
        draft.write_text(f"{seconds:+d}\n")
        draft.rename(self._file)
