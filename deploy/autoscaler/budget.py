"""The machine-hours that the group has used, with or without a worker."""

import logging
import math
from pathlib import Path


class Budget:
    def __init__(self, limit_hours: float = math.inf, file: Path | None = None) -> None:
        """Raises OSError or ValueError if the file cannot be used."""
        self.limit_hours = limit_hours
        self.hours = float(file.read_text()) if file and file.exists() else 0.0
        if not 0 <= self.hours < math.inf:
            raise ValueError(f"{self.hours} is no number of hours")
        self._file = file
        self._machines = 0
        self._counted_s: float | None = None
        self._save()

    def count(self, now_s: float, machines: int | None) -> None:
        """With None, the cloud did not answer, and the last number stands."""
        before = self._machines
        self._machines = before if machines is None else machines
        if self._counted_s is not None:
            self.hours += max(before, self._machines) * (now_s - self._counted_s) / 3600
        self._counted_s = now_s
        try:
            self._save()
        except OSError as error:
            logging.warning("The machine-hours could not be saved: %s", error)

    def ends_within(self, seconds: float) -> bool:
        return self.hours + self._machines * seconds / 3600 >= self.limit_hours

    def _save(self) -> None:
        if self._file:
            fresh = self._file.with_name(self._file.name + ".new")
            fresh.write_text(f"{self.hours:.6f}\n")
            fresh.replace(self._file)
