"""Checks on which calls may fail, and which must."""

from collections.abc import Iterator

from audit.check.history import History
from audit.check.outages import absences, certain_outages, isolations, overlaps
from audit.record import IN_DOUBT, Call

# A signal is not delivered at once.
_SIGNAL_S = 0.2

_MAY_CONFLICT = ("/v1/jobs", "/v1/sweeps")
_NEED_A_PARTITION = (
    *_MAY_CONFLICT,
    "/v1/actions",
    "/v1/leases/renew",
    "/v1/pools",
    "/v1/queues",
    "/v1/query/",
    "/v1/teams",
    "/v1/tokens",
)


def statuses(history: History) -> Iterator[str]:
    """The audit sends only valid calls, so few refusals can be right."""
    for call in history.record.calls:
        if call.status == 429:
            if not call.hinted:
                yield f"no retry hint: {call}"
        elif call.status not in (200, *IN_DOUBT) and not _may_be_refused(history, call):
            yield str(call)


def _may_be_refused(history: History, call: Call) -> bool:
    if call.status in (401, 403):
        return call.caller in history.tokens
    if call.status == 409 and call.path == "/v1/tokens":
        return history.may_be_revoked(call.body["name"], call.end)
    return call.status == 409 and bool(call.request) and call.path.startswith(_MAY_CONFLICT)


def calls_without_a_majority(history: History) -> Iterator[Call]:
    """Those that need a partition, and began and ended while their server reached no majority."""
    record, outages = history.record, certain_outages(history.record)
    servers = {call.server for call in record.calls}
    alone = {server: outages + isolations(record, server) for server in servers}
    for call in record.calls:
        spans = alone[call.server]
        within = any(first + _SIGNAL_S < call.start and call.end < last for first, last in spans)
        if within and (call.path.startswith(_NEED_A_PARTITION) or call.reply.get("leases")):
            yield call


def no_majority(history: History) -> Iterator[str]:
    for call in calls_without_a_majority(history):
        if call.status in (200, 404, 409) and not _says_only_that_it_is_behind(call):
            yield f"answered without a majority: {call}"


def _says_only_that_it_is_behind(call: Call) -> bool:
    return bool(call.reply.get("behind")) and not call.reply.get("jobs")


def calls_during_a_roll(history: History) -> Iterator[Call]:
    """Those to any server but the one that is restarting, and those of the `squall` command."""
    record = history.record
    away = {server: absences(record, server) for server in {call.server for call in record.calls}}
    for begun, ended in zip(record.noted("rolling"), record.noted("rolled"), strict=False):
        for call in record.calls:
            within = begun.at < call.start and call.end < ended.at
            if within and not any(overlaps(away[call.server], call.start, call.end)):
                yield call


def rolling_restart(history: History) -> Iterator[str]:
    """Every caller is patient meanwhile, so a timeout is an error too."""
    for call in calls_during_a_roll(history):
        if call.in_doubt or call.status == 429:
            yield f"an error during a rolling restart: {call}"
