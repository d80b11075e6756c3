"""Sorts a record's calls by the job, sweep or submission that they speak of."""

import json
import math
from collections import defaultdict
from dataclasses import dataclass, field

from audit.api import FINAL, state_of
from audit.check.requests import Action, Submission, passes, queue_of, specs_in
from audit.record import Call, Json, Record

_DEFAULT_RETRY_ON_LIMIT = 10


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
    # When its submission was first sent.
    sent: float = -math.inf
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
    actions: list[Action] = field(default_factory=list)
    # Those of its actions that ran while it was being submitted, and so may have missed it.
    raced: list[Action] = field(default_factory=list)

    def acted(self, verb: str) -> list[Action]:
        return [action for action in self.actions if action.verb == verb]

    @property
    def sure_cancels(self) -> list[Call]:
        """Once one of these has been answered, the job has ended."""
        unsure = [call for action in self.raced for call in action.calls]
        return [call for call in self.cancels if call.ok and call not in unsure]

    @property
    def endings(self) -> list[tuple[Call, Json]]:
        return [(call, view) for call, view in self.views if state_of(view) in FINAL]

    @property
    def state(self) -> str:
        """How it ended, or nothing if its end was never seen."""
        return next((state_of(view) for _, view in self.endings), "")

    @property
    def awaited(self) -> dict[str, bool]:
        """The jobs and sweeps that it waits for, and whether each must pass."""
        targets = dict.fromkeys(self.spec.get("afterEnded", []), False)
        if self.spec.get("after"):
            targets[self.spec["after"]] = not self.spec.get("afterAny")
        if self.spec.get("afterEach"):
            targets[f"{self.spec['afterEach']}:{self.spec['index']}"] = True
        return targets | dict.fromkeys(self.spec.get("afterAll", []), True)

    def succeeds_with(self, code: int, epoch: int) -> bool:
        return code == 0 or (code in self.spec.get("skipOn", []) and not self._failed_before(epoch))

    def _failed_before(self, epoch: int) -> bool:
        """A report's answer may have been lost, and a job shows only its last attempts."""
        shown = [one for _, view in self.endings[-1:] for one in view.get("attempts", [])]
        failed = [one for one in shown if one.get("outcome") == "OUTCOME_FAILED"]
        failed += [call.body for call in self.completes if call.ok]
        codes = {epoch_of(one): one.get("exitCode", 0) for one in failed if epoch_of(one) < epoch}
        harmless = (0, *self.spec.get("skipOn", []))
        return self.real_failures([code for code in codes.values() if code not in harmless]) > 0

    def real_failures(self, codes: list[int]) -> int:
        """How many of these failures `retryOn` does not excuse."""
        excusable = sum(code in self.spec.get("retryOn", []) for code in codes)
        limit = int(self.spec.get("retryOnLimit", _DEFAULT_RETRY_ON_LIMIT))
        return len(codes) - min(excusable, limit)

    @property
    def needs_success(self) -> bool:
        """If so, it is cancelled when what it waits for does not succeed."""
        return any(self.awaited.values())

    @property
    def cancelled_on_request(self) -> bool:
        """Whether a cancel that was not refused was sent before its end was seen."""
        seen, _ = self.endings[0]
        return any(not call.refused and call.start < seen.end for call in self.cancels)

    @property
    def winner(self) -> int | None:
        """The epoch of its result, if one was ever seen."""
        return next((epoch_of(view["result"]) for _, view in self.views if "result" in view), None)

    @property
    def slots(self) -> int:
        return int(self.spec.get("slots", 1))

    @property
    def worker_kind(self) -> str:
        return str(self.spec.get("require", {}).get("kind"))

    @property
    def on_real_workers(self) -> bool:
        """If so, its grants and reports are not in the record."""
        return self.worker_kind in ("real", "finally")

    def real_exit_code(self, epoch: int) -> int:
        """What its command exits with on a real worker."""
        env = self.spec["env"]
        return 0 if epoch > int(env.get("FAILS_UNTIL", epoch)) else int(env["CODE"])


def epoch_of(fields: Json) -> int:
    return int(fields.get("epoch", 0))


def epochs_that_ran(view: Json, epoch: int) -> list[int]:
    """The runs whose verdict an attempt may have recorded. Any provisional failure may stand."""
    ran = [_last_that_ran(view, epoch)]
    earlier = [one for one in view.get("attempts", []) if epoch_of(one) < epoch]
    stood = [one for one in earlier if one.get("outcome") == "OUTCOME_FAILED"]
    for attempt in earlier:
        unrecorded = attempt.get("outcome") == "OUTCOME_MACHINE_IN_DOUBT"
        is_later = all(epoch_of(one) < epoch_of(attempt) for one in stood)
        if attempt.get("failedInDoubt") and (unrecorded or is_later):
            ran.append(epoch_of(attempt))
        # Once a provisional failure has used a retry, the second run is that retry.
        is_retry = is_later and any(one.get("failedInDoubt") for one in stood)
        if is_retry and ", as a second run" in attempt.get("detail", ""):
            ran.append(epoch_of(attempt))
    return ran


def _last_that_ran(view: Json, epoch: int) -> int:
    """An attempt records, without running, the failure that a lost one before it had left."""
    ran = epoch
    for attempt in reversed([one for one in view.get("attempts", []) if epoch_of(one) < epoch]):
        if attempt.get("outcome") not in ("OUTCOME_LOST", "OUTCOME_RELEASED"):
            break
        if attempt.get("outcome") == "OUTCOME_LOST" and "command had failed" in attempt.get(
            "detail", ""
        ):
            ran = epoch_of(attempt)
    return ran


def sequence_of(fields: Json) -> int:
    return int(fields.get("sequence", 0))


def mark_of(spec: Json) -> str:
    return str(spec["command"][-1])


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        # Deleters' jobs are not in the record, but they are in a count of everything.
        self._knows_all_jobs = not any(run.facts.get("deletes") for run in record.noted("run"))
        self.jobs: dict[str, Job] = {}
        self.counts: list[tuple[Call, Json]] = []
        self.tokens: dict[str, Json] = {}
        self.revokes: dict[str, list[Call]] = defaultdict(list)
        self.pools: dict[str, list[Action]] = defaultdict(list)
        self.teams: dict[str, list[Action]] = defaultdict(list)
        self._actions: dict[object, Action] = {}
        self._by_id: dict[str, list[Job]] = defaultdict(list)
        self._by_queue: dict[str, list[Job]] = defaultdict(list)
        self._submissions: dict[str, Submission] = {}
        for call in sorted(record.calls, key=lambda call: call.end):
            self._sort(call)
        self.submissions = list(self._submissions.values())
        self.actions = list(self._actions.values())
        self._describe_jobs()
        self._deal_actions()
        census = record.noted("census")
        self.census: set[str] | None = set(census[0].facts["jobs"]) if census else None

    def selected(self, selector: Json) -> list[Job]:
        """Every job that it names, whenever that was submitted."""
        if selector.get("id"):
            jobs = self._by_id[selector["id"]]
        elif selector.get("queue"):
            jobs = self._by_queue[selector["queue"]]
        else:
            jobs = list(self.jobs.values())
        return [job for job in jobs if passes(job.spec, selector)]

    def jobs_of_team(self, team: str) -> list[Job]:
        prefix = self.teams[team][0].calls[0].body["queuePrefix"]
        queues = [queue for queue in self._by_queue if queue.startswith(prefix)]
        return [job for queue in queues for job in self._by_queue[queue]]

    def may_be_revoked(self, token: str, by: float) -> bool:
        return any(revoke.start < by for revoke in self.revokes.get(token, []))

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
                    self._submissions[content] = Submission(key, specs_in(call.body))
                self._submissions[content].calls.append(call)
            case ["jobs", job_id, *rest]:
                self._sort_by_verb(self._job(job_id), "".join(rest), call)
            case ["leases"]:
                for lease in call.reply.get("leases", []):
                    self._job(lease["jobId"]).grants.append((call, lease))
            case ["leases", "renew"]:
                lost = {(one["jobId"], epoch_of(one)) for one in call.reply.get("lost", [])}
                for one in call.body["leases"]:
                    renewal = Renewal(call, epoch_of(one), (one["jobId"], epoch_of(one)) in lost)
                    self._job(one["jobId"]).renewals.append(renewal)
            case ["query", "list" | "follow"]:
                for view in call.reply.get("jobs", []):
                    self._job(view["id"]).views.append((call, view))
            case ["query", "jobs"]:
                for view in call.reply.get("jobs", []):
                    if "state" in view:
                        self._job(view["id"]).views.append((call, view))
                    else:
                        self._job(view["id"]).denials.append(call)
            case ["sweeps", sweep_id] if call.ok:
                self.counts.append((call, {"id": sweep_id}))
            case ["query", "count"] if call.ok and (call.body or self._knows_all_jobs):
                self.counts.append((call, call.body))
            case ["actions"] if not call.refused:
                verb = call.body["verb"].removeprefix("VERB_").lower()
                self._note_action(call, verb, call.body["selector"])
            case ["queues"] if call.request and not call.refused:
                self._note_action(call, "set queue", {"queue": call.body["name"]})
            case ["pools"] if call.request and not call.refused:
                self.pools[call.body["name"]].append(Action("set pool", {}, [call]))
            case ["teams"] if call.request and not call.refused:
                self._note_team(call)
            case ["tokens"] if call.ok and call.request:
                self.tokens[call.body["name"]] = call.body
            case ["tokens", "revoke"] if not call.refused:
                self.revokes[call.body["name"]].append(call)

    def _note_action(self, call: Call, verb: str, selector: Json) -> None:
        key = call.body.get("key") or id(call)
        self._actions.setdefault(key, Action(verb, selector)).calls.append(call)

    def _note_team(self, call: Call) -> None:
        """One caller sets each team, so the copies of a call follow one another."""
        settings = self.teams[call.body["name"]]
        if not settings or settings[-1].calls[0].body != call.body:
            settings.append(Action("set team", {}))
        settings[-1].calls.append(call)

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
                self._job(job_id).sent = min(call.start for call in submission.calls)
                self._job(job_id).saves += submission.accepted
        for job in self.jobs.values():
            self._by_queue[queue_of(job.spec)].append(job)
            for name in {job.id, job.id.partition(":")[0]}:
                self._by_id[name].append(job)

    def _deal_actions(self) -> None:
        """A queue's hold reaches jobs that join it later. Its cancel and its priority do not."""
        for action in self.actions:
            passing = "queue" in action.selector and action.verb in ("cancel", "prioritize")
            start, done = action.start, action.done
            for job in self.selected(action.selector):
                if passing and job.sent > done:
                    continue
                if passing and not any(call.end < start for call in job.saves):
                    job.raced.append(action)
                job.actions.append(action)
                if action.verb == "cancel":
                    job.cancels += action.calls
