"""What the audit asked for: submissions, actions, and the jobs that a selector names."""

import itertools
import math
from dataclasses import dataclass, field
from functools import cached_property

from audit.record import Call, Json


@dataclass
class Submission:
    """Every call that sent these very jobs under this key."""

    key: str
    specs: list[Json]
    calls: list[Call] = field(default_factory=list)

    @property
    def accepted(self) -> list[Call]:
        return [call for call in self.calls if call.ok]

    @property
    def ids(self) -> list[str]:
        return ids_in(self.accepted[0]) if self.accepted else []


@dataclass(eq=False)
class Action:
    """Every call that sent one action under its key, or one call without a key.

    It takes effect at most once, between `start` and `done`. Refused calls are left out.
    """

    verb: str
    selector: Json
    calls: list[Call] = field(default_factory=list)

    @cached_property
    def start(self) -> float:
        return min(call.start for call in self.calls)

    @cached_property
    def done(self) -> float:
        return min((call.end for call in self.calls if call.ok), default=math.inf)

    def replaces(self, other: "Action", by: float) -> bool:
        """Whether it certainly came after the other, and before that time."""
        return other.done < self.start and self.done < by

    def may_stand(self, rivals: "list[Action]", read: Call) -> bool:
        """Whether this read may see it, as no rival certainly replaced it before."""
        return self.start < read.end and not any(one.replaces(self, read.start) for one in rivals)

    def stands_until(self, rivals: "list[Action]") -> float:
        """The earliest time at which a rival may have replaced it."""
        return min((one.start for one in rivals if one.done > self.start), default=math.inf)


def ids_in(call: Call) -> list[str]:
    if "id" in call.reply:
        return [f"{call.reply['id']}:{index}" for index in _rows(call.body)]
    return list(call.reply.get("ids", []))


def specs_in(request: Json) -> list[Json]:
    """Each job of a submission. Those of a sweep also get their `index` and `params`."""
    if "job" not in request:
        return list(request["jobs"])
    job = request["job"]
    return [
        job
        | {"command": [word.replace("{index}", str(index)) for word in job["command"]]}
        | {"index": index, "params": params}
        for index, params in _rows(request).items()
    ]


def queue_of(spec: Json) -> str:
    return str(spec.get("queue") or "default")


def passes(spec: Json, selector: Json) -> bool:
    """Whether a job meets the selector's `indexes` and `where`."""
    if selector.get("indexes") and spec.get("index") not in _range(selector["indexes"]):
        return False
    values = spec.get("tags", {}) | spec.get("params", {})
    return all(values.get(key) == value for key, value in selector.get("where", {}).items())


def _rows(sweep: Json) -> dict[int, Json]:
    if "indexes" in sweep:
        return {index: {} for index in _range(sweep["indexes"])}
    axes = [[(axis["name"], value) for value in axis["values"]] for axis in sweep["product"]]
    return {index: dict(row) for index, row in enumerate(itertools.product(*axes), 1)}


def _range(indexes: str) -> range:
    first, last = indexes.split("-")
    return range(int(first), int(last) + 1)
