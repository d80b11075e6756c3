"""Sorts a record's calls by the job, sweep or submission that they speak of."""

import json
from collections import defaultdict
from dataclasses import dataclass, field

from audit.api import FINAL, state_of
from audit.record import Call, Json, Record


@dataclass(frozen=True)
class Renewal:
    call: Call
    epoch: int
    lost: bool

    @property
    def confirmed(self) -> bool:
        return self.call.ok and not self.lost


@dataclass
class Job:
    id: str
    spec: Json = field(default_factory=dict)
    saves: list[Call] = field(default_factory=list)
    views: list[tuple[Call, Json]] = field(default_factory=list)
    denials: list[Call] = field(default_factory=list)
    grants: list[tuple[Call, Json]] = field(default_factory=list)
    renewals: list[Renewal] = field(default_factory=list)
    checkpoints: list[Call] = field(default_factory=list)
    checkpoint_reads: list[Call] = field(default_factory=list)
    completes: list[Call] = field(default_factory=list)
    releases: list[Call] = field(default_factory=list)
    cancels: list[Call] = field(default_factory=list)

    @property
    def endings(self) -> list[tuple[Call, Json]]:
        return [(call, view) for call, view in self.views if state_of(view) in FINAL]

    @property
    def winner(self) -> int | None:
        """The epoch of its result, if one was ever seen."""
        return next((epoch_of(view["result"]) for _, view in self.views if "result" in view), None)

    @property
    def on_real_workers(self) -> bool:
        """If so, its grants and reports are not in the record."""
        return bool(self.spec.get("require", {}).get("kind") == "real")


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


def epoch_of(fields: Json) -> int:
    return int(fields.get("epoch", 0))


def sequence_of(fields: Json) -> int:
    return int(fields.get("sequence", 0))


def mark_of(spec: Json) -> str:
    return str(spec["command"][-1])


def ids_in(call: Call) -> list[str]:
    if "id" in call.reply:
        return [f"{call.reply['id']}:{index}" for index in _indexes(call.body)]
    return list(call.reply.get("ids", []))


def _indexes(sweep: Json) -> range:
    first, last = sweep["indexes"].split("-")
    return range(int(first), int(last) + 1)


def _specs(request: Json) -> list[Json]:
    if "job" not in request:
        return list(request["jobs"])
    job = request["job"]
    return [
        job | {"command": [word.replace("{index}", str(index)) for word in job["command"]]}
        for index in _indexes(request)
    ]


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.jobs: dict[str, Job] = {}
        self.sweep_views: dict[str, list[Call]] = defaultdict(list)
        self._sweep_cancels: dict[str, list[Call]] = defaultdict(list)
        self._submissions: dict[str, Submission] = {}
        for call in sorted(record.calls, key=lambda call: call.end):
            self._sort(call)
        self.submissions = list(self._submissions.values())
        self._describe_jobs()
        census = record.noted("census")
        self.census: set[str] | None = set(census[0].facts["jobs"]) if census else None

    def _job(self, job_id: str) -> Job:
        if job_id not in self.jobs:
            self.jobs[job_id] = Job(job_id)
        return self.jobs[job_id]

    def _sort(self, call: Call) -> None:
        match call.path.split("/")[2:]:
            case ["jobs"] | ["sweeps"]:
                content = json.dumps(call.request, sort_keys=True)
                if content not in self._submissions:
                    key = call.body.get("key", "")
                    self._submissions[content] = Submission(key, _specs(call.body))
                self._submissions[content].calls.append(call)
            case ["jobs", job_id, *verb]:
                self._sort_by_verb(self._job(job_id), "".join(verb), call)
            case ["leases"]:
                for lease in call.reply.get("leases", []):
                    self._job(lease["jobId"]).grants.append((call, lease))
            case ["leases", "renew"]:
                lost = {(one["jobId"], epoch_of(one)) for one in call.reply.get("lost", [])}
                for one in call.body["leases"]:
                    renewal = Renewal(call, epoch_of(one), (one["jobId"], epoch_of(one)) in lost)
                    self._job(one["jobId"]).renewals.append(renewal)
            case ["query", "list"]:
                for view in call.reply.get("jobs", []):
                    self._job(view["id"]).views.append((call, view))
            case ["sweeps", sweep_id] if call.ok:
                self.sweep_views[sweep_id].append(call)
            case ["actions"]:
                self._sweep_cancels[call.body["selector"]["id"]].append(call)

    @staticmethod
    def _sort_by_verb(job: Job, verb: str, call: Call) -> None:
        if call.status == 404:
            job.denials.append(call)
        if verb in ("", "cancel") and call.ok:
            job.views.append((call, call.reply))
        match verb:
            case "cancel":
                job.cancels.append(call)
            case "checkpoint":
                (job.checkpoints if call.request else job.checkpoint_reads).append(call)
            case "complete":
                job.completes.append(call)
            case "release":
                job.releases.append(call)

    def _describe_jobs(self) -> None:
        specs = {mark_of(spec): spec for one in self.submissions for spec in one.specs}
        for job in self.jobs.values():
            if job.views:
                job.spec = specs.get(mark_of(job.views[0][1]["spec"]), {})
        for submission in self.submissions:
            for job_id, spec in zip(submission.ids, submission.specs, strict=False):
                self._job(job_id).spec = spec
                self._job(job_id).saves += submission.accepted
        for job in self.jobs.values():
            job.cancels += self._sweep_cancels.get(job.id.partition(":")[0], [])
