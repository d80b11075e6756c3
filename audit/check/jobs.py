"""Checks on each job's states, result and checkpoints."""

from collections import Counter
from collections.abc import Iterator

from audit.api import FINAL, state_of
from audit.check.history import History, Job, epoch_of, epochs_that_ran, mark_of, sequence_of
from audit.check.order import life_of, sequences_of, steps_back
from audit.record import Call, Json


def order(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        for earlier, later in steps_back(life_of(job)):
            yield f"{job.id}: {later.call} contradicts the earlier {earlier.call}"
        for call in job.cancels:
            if call.ok and "state" in call.reply and state_of(call.reply) not in FINAL:
                yield f"{job.id} outlived its cancel: {call}"


def one_holder(history: History) -> Iterator[str]:
    """An epoch is granted once, and given back once."""
    for job in history.jobs.values():
        grants = Counter(epoch_of(lease) for _, lease in job.grants)
        yield from (
            f"{job.id}: epoch {e} was granted {n} times" for e, n in grants.items() if n > 1
        )
        for _, view in job.endings[:1]:
            if max(grants, default=0) > epoch_of(view):
                yield f"{job.id} ended at epoch {epoch_of(view)}, but {max(grants)} was granted"
            returns = job.releases + [c for c in job.completes if epoch_of(c.body) != job.winner]
            times = Counter(epoch_of(call.body) for call in returns if call.ok)
            yield from (f"{job.id}: epoch {e} ended {n} times" for e, n in times.items() if n > 1)


def one_result(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        for call, view in job.endings:
            first_call, first = job.endings[0]
            if any(view.get(name) != first.get(name) for name in ("state", "epoch", "result")):
                yield f"{job.id} ended as in {first_call}, and as in {call}"
        for call, view in job.views:
            if ("result" in view) != (state_of(view) in ("succeeded", "failed")):
                yield f"{job.id}: its state and its result disagree in {call}"


def authorship(history: History) -> Iterator[str]:
    """A job ends because its last holder or a canceller said so, or as `after` demands."""
    for job in history.jobs.values():
        for call, view in job.endings[:1]:
            if state_of(view) == "cancelled":
                if not job.cancelled_on_request and not job.needs_success:
                    yield f"{job.id} was cancelled by nobody: {call}"
            elif "result" in view and not _is_its_holders(job, call, view):
                yield f"{job.id}: no accepted report of its last holder has the result in {view}"


def _is_its_holders(job: Job, seen: Call, view: Json) -> bool:
    result, epoch = view["result"], epoch_of(view)
    verdict = (result.get("exitCode", 0), result.get("output", ""))
    if epoch_of(result) != epoch or job.succeeds_with(verdict[0], epoch) != (
        state_of(view) == "succeeded"
    ):
        return False
    if job.worker_kind == "finally":
        codes = map(job.real_exit_code, [epoch, *epochs_that_ran(view, epoch)[1:]])
        return verdict[0] in codes and mark_of(job.spec) in verdict[1]
    if job.on_real_workers:
        return any(
            verdict == (job.real_exit_code(ran), f"{mark_of(job.spec)} {ran}\n")
            for ran in epochs_that_ran(view, epoch)
        )
    if state_of(view) == "failed" and verdict[0] in job.spec.get("skipOn", []):
        # The server adds why the skip does not count.
        own, note, _ = verdict[1].partition("\nsquall: this attempt skipped itself")
        if not note:
            return False
        verdict = (verdict[0], own)
    reports = [call for call in job.completes if epoch_of(call.body) == epoch]
    return any(
        (call.body["exitCode"], call.body["output"]) == verdict and call.start < seen.end
        for call in _possibly_first(reports)
    )


def _possibly_first(calls: list[Call]) -> list[Call]:
    answered = min((call.end for call in calls if call.ok), default=float("inf"))
    return [call for call in calls if not call.refused and call.start < answered]


def verdicts(history: History) -> Iterator[str]:
    """An accepted report becomes the result or uses a retry, and the winner is never refused."""
    for job in history.jobs.values():
        if not job.endings or job.on_real_workers:
            continue
        retries = job.spec.get("retries", 0)
        others = [call for call in job.completes if epoch_of(call.body) != job.winner]
        excused = job.spec.get("retryOn", [])
        retried = {epoch_of(c.body) for c in others if c.ok and c.body["exitCode"] not in excused}
        perhaps_retried = {epoch_of(call.body) for call in others if not call.refused}
        if len(retried) > retries or any(
            call.ok and job.succeeds_with(call.body["exitCode"], epoch_of(call.body))
            for call in others
        ):
            yield f"{job.id}: an accepted result was dropped: {[str(c) for c in others if c.ok]}"
        if state_of(job.endings[0][1]) == "failed" and len(perhaps_retried) < retries:
            yield f"{job.id} failed with retries left"
        for call in job.completes:
            if call.status == 409 and epoch_of(call.body) == job.winner:
                yield f"{job.id}: the winner was refused: {call}"


def checkpoint_order(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        for earlier, later in steps_back(sequences_of(job)):
            yield f"{job.id}: {later.call} has an older checkpoint than {earlier.call}"


def checkpoint_reads(history: History) -> Iterator[str]:
    """No read shows a checkpoint that was turned away, or one that nobody had sent."""
    for job in history.jobs.values():
        shown = [(call, view.get("checkpoint", {})) for call, view in job.views]
        shown += [(call, call.reply) for call in job.checkpoint_reads if call.ok]
        for read, saved in () if job.on_real_workers else shown:
            same = [c for c in job.checkpoints if sequence_of(c.body) == sequence_of(saved)]
            sent = [call.body["data"] for call in _possibly_first(same) if call.start < read.end]
            if sequence_of(saved) and (not sent or saved.get("data", sent[0]) not in sent):
                yield f"{job.id} shows the checkpoint {saved}, which was never accepted: {read}"


def checkpoint_repeats(history: History) -> Iterator[str]:
    """A sequence is accepted with one content only, and that is what a later holder gets."""
    for job in history.jobs.values():
        accepted: dict[int, Call] = {}
        given = [(call, lease.get("checkpoint", {})) for call, lease in job.grants]
        read = [(call, call.reply) for call in job.checkpoint_reads if call.ok]
        for call in (call for call in job.checkpoints if call.ok):
            first = accepted.setdefault(sequence_of(call.body), call)
            if call.body["data"] != first.body["data"]:
                yield f"{job.id}: other bytes were accepted in {call} than in {first}"
        for call, saved in given + read:
            save = accepted.get(sequence_of(saved))
            if save and saved.get("data") != save.body["data"]:
                yield f"{job.id}: {call} has other bytes than the accepted {save}"


def resumption(history: History) -> Iterator[str]:
    """A lease carries the very bytes of the last checkpoint that an earlier holder saved."""
    for job in history.jobs.values():
        for grant, lease in job.grants:
            given = lease.get("checkpoint", {})
            before = [call for call in job.checkpoints if epoch_of(call.body) < epoch_of(lease)]
            for call in before:
                if call.ok and sequence_of(call.body) > sequence_of(given):
                    yield f"{job.id}: {grant} lacks the accepted {call}"
            same = [call for call in before if sequence_of(call.body) == sequence_of(given)]
            if sequence_of(given) and given.get("data") not in (
                call.body["data"] for call in _possibly_first(same)
            ):
                yield f"{job.id}: epoch {epoch_of(lease)} got {given}, which was never accepted"
