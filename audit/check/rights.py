"""Checks on what limited tokens did, and on the record of who did what."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from audit.check.history import History
from audit.check.outages import absences, overlaps
from audit.check.requests import Action, queue_of, specs_in
from audit.record import Call, Json

# Between the audit's clock and the times that servers on the same machine write down.
_SKEW_S = 1


def tokens(history: History) -> Iterator[str]:
    for call in history.record.calls:
        token = history.tokens.get(call.caller)
        if token and call.status in (200, 403) and _allowed(history, token, call) != call.ok:
            yield f"wrong for the token {token}: {call}"


def token_repeats(history: History) -> Iterator[str]:
    """The caller draws a token's secret, so every try at making it shows that one."""
    for call in history.record.calls:
        drawn = call.body.get("secret")
        if call.path == "/v1/tokens" and call.ok and drawn and call.reply.get("secret") != drawn:
            yield f"another secret came back: {call}"


def _allowed(history: History, token: Json, call: Call) -> bool:
    if call.request is None:
        return True
    match call.path.split("/")[2:]:
        case ["jobs"] | ["sweeps"]:
            targets = specs_in(call.body)
        case ["jobs", job_id, "cancel"]:
            targets = [{"queue": queue_of(history.jobs[job_id].spec)}]
        case ["actions"]:
            selector = call.body["selector"]
            named = history.selected(selector)[0].spec if "id" in selector else selector
            targets = [{"queue": queue_of(named), "priority": call.body.get("priority", 0)}]
        case _:
            return False
    return token["role"] == "ROLE_USER" and all(
        queue_of(target).startswith(token["queuePrefix"])
        and target.get("priority", 0) <= token["maxPriority"]
        for target in targets
    )


def revocation(history: History) -> Iterator[str]:
    """A token works at once, and until it is revoked. Only an absent server may learn it late."""
    calls = history.record.calls
    away = {server: absences(history.record, server) for server in {call.server for call in calls}}
    for call in calls:
        if call.status == 401 and not history.may_be_revoked(call.caller, call.end):
            yield f"a good token was not known: {call}"
        for revoke in history.revokes.get(call.caller, []):
            late = call.ok and revoke.ok and revoke.end < call.start
            if late and not any(overlaps(away[call.server], revoke.start, call.end)):
                yield f"{call} was let in after {revoke}"


@dataclass(frozen=True)
class _Deed:
    action: Action
    must_show: bool


def action_record(history: History) -> Iterator[str]:
    """Each action is on record once, with its token and its time, and nothing else is."""
    yield from _submitters(history)
    for note in history.record.noted("actions"):
        shown: dict[str, list[float]] = defaultdict(list)
        for entry in note.facts["actions"]:
            at = history.record.moment(entry["atMs"])
            shown[_label(entry["by"], entry["what"], entry.get("selector", {}))].append(at)
        deeds = _deeds(history)
        for label in {*shown, *deeds}:
            yield from _compare(label, deeds[label], shown[label])


def _submitters(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        for call, view in job.views[-1:]:
            if job.saves and view.get("submittedBy") != job.saves[0].caller:
                yield f"{job.id} was submitted by {job.saves[0].caller}, but see {view} in {call}"


def _label(by: str, verb: str, selector: Json) -> str:
    named = {name: value for name, value in selector.items() if value}
    return f"{verb} of {json.dumps(named, sort_keys=True)} by {by}"


def _deeds(history: History) -> dict[str, list[_Deed]]:
    settings = (*history.pools.values(), *history.teams.values())
    actions = history.actions + [one for changes in settings for one in changes]
    deeds = [_Deed(action, action.done < math.inf) for action in actions]
    for job in history.jobs.values():
        # The cancel of a single job need not show unless it is what ended the job.
        cancels = [call for call in job.cancels if not call.refused]
        decisive = len(cancels) == 1 and job.state == "cancelled" and not job.needs_success
        own = (call for call in cancels if call.path.endswith("/cancel"))
        deeds += [_Deed(Action("cancel", {"id": job.id}, [call]), decisive) for call in own]
    by_label: dict[str, list[_Deed]] = defaultdict(list)
    for deed in deeds:
        action = deed.action
        by_label[_label(action.calls[0].caller, action.verb, action.selector)].append(deed)
    return by_label


def _compare(label: str, deeds: list[_Deed], times: list[float]) -> Iterator[str]:
    least = sum(deed.must_show for deed in deeds)
    if not least <= len(times) <= len(deeds):
        yield f"the {label} is on record {len(times)} times, not {least} to {len(deeds)}"
    for at in times if deeds else ():
        if not any(d.action.start - _SKEW_S < at < d.action.done + _SKEW_S for d in deeds):
            yield f"the {label} is on record at {at:.1f} s, but see {deeds[0].action.calls[0]}"
