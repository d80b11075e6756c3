"""The connection to a cluster."""

import contextlib
import dataclasses
import functools
import itertools
import math
import os
import re
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from datetime import datetime
from pathlib import Path
from typing import Literal
from urllib.parse import quote, urlencode

from . import (
    _backup,
    _downloads,
    _file_sets,
    _header,
    _job_files,
    _keys,
    _past_runs,
    _rows,
    _settings,
)
from ._batcher import Batcher
from ._calls import Cluster
from ._file_sets import StoredFile
from ._inputs import Inputs, Sources
from ._json import Json, encode, encode_with, present, spelling
from ._server import Request
from ._store import Progress, Store
from ._submission_checks import SubmissionChecks
from .errors import ConflictError, NotFoundError
from .replies import Counts, Job, Page
from .requests import File, Indexes, JobSpec, Selection, SweepOptions, indexes_text, values_text
from .suites import Case, Comparison
from .teams import Team, UsageRow
from .visits import Visit

Target = str | Selection
"""The ID of a job or a sweep, or a selection."""

# How long each kind of call may be silent before another server is asked as well.
_QUICK_S = 1
_BULK_S = 3
_SCAN_S = 10
_PULL_S = 30
_SMALL_BYTES = 64 << 10
_ATTEMPT_LIMIT_S = 30

_FOLLOW_WAIT_MS = 1_000
_PAGE_JOBS = 5_000


class Client:
    """A connection to a cluster, which any number of threads may share.

    Every call carries a key where it needs one, moves to another server when its own fails or falls
    silent, and waits as long as a refusal asks. One that cannot succeed raises a `SquallError`.

    Args:
        servers: URLs. By default SQUALL_SERVERS, or else those of the local cluster or the latest
            `squall login`.
        token: By default SQUALL_TOKEN, or else that of `squall login`, which is renewed as needed,
            or else the local cluster's if the servers are its own.
        cluster: The local cluster, as the folder of `squall up --dir`. It overrides SQUALL_SERVERS
            and SQUALL_TOKEN. By default SQUALL_CLUSTER, or else the folder of a plain `squall up`.
        ca_file: Certificates to trust if the token pins none. By default SQUALL_CA_FILE, or else
            the system's.
        give_up_after_s: How long a call is repeated while the cluster is unreachable or overloaded,
            and a transfer while the store is.
        progress: Is told, on any thread, how many more bytes have moved to or from the store.
    """

    def __init__(
        self,
        servers: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        cluster: str | os.PathLike[str] | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        give_up_after_s: float = 60,
        progress: Progress | None = None,
    ) -> None:
        self._give_up_after_s = give_up_after_s
        self._progress = progress
        settings = _settings.resolve(servers, token, ca_file, cluster)
        self._cluster = Cluster(settings, give_up_after_s)
        self._batcher = Batcher(lambda jobs, key: self._submit(jobs, _submission(key, ())))

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Waits for the answers that `submit_async` still owes, and closes the connections."""
        self._batcher.flush()
        self._cluster.close()

    def submit(self, job: JobSpec, *, key: str | None = None, files: Iterable[File] = ()) -> str:
        """Saves one job and returns its ID."""
        return self.submit_all([job], key=key, files=files)[0]

    def submit_all(
        self, jobs: Iterable[JobSpec], *, key: str | None = None, files: Iterable[File] = ()
    ) -> list[str]:
        """Saves up to 10,000 jobs, all or none. The same key and jobs return the same IDs."""
        request = _submission(key, files)
        checks = self._checks(request, key)
        drafts = (_checked(job, checks) for job in jobs)
        with self._uploader() as uploader:
            encoded = [encode(job | uploader.fields(inputs)) for job, inputs in drafts]
            return self._submit(encoded, request)

    def submit_async(self, job: JobSpec) -> Future[str]:
        """Saves one job in the background. Jobs submitted at about the same time share a call.

        Its inputs are uploaded before this returns.
        """
        if not job.inputs:
            return self._batcher.submit(encode(job.to_json()), job.queue)
        draft, inputs = _checked(job, self._checks({}, None))
        with contextlib.ExitStack() as open_upload:
            encoded = encode(draft | open_upload.enter_context(self._uploader()).fields(inputs))
            answer = self._batcher.submit(encoded, job.queue)
            upload = open_upload.pop_all()
        answer.add_done_callback(lambda _: upload.close())
        return answer

    def sweep(
        self,
        job: JobSpec,
        *,
        array: Indexes | None = None,
        rows: Iterable[_rows.Row] | None = None,
        product: Mapping[str, Iterable[_rows.Value]] | None = None,
        options: SweepOptions | None = None,
        key: str | None = None,
        files: Iterable[File] = (),
    ) -> str:
        """Saves a job for each index, each row or each combination, and returns the sweep's ID."""
        if sum(source is not None for source in (array, rows, product)) != 1:
            raise ValueError("Give exactly one of array, rows and product.")
        files = list(files)
        request = _submission(key, files)
        options = options or SweepOptions()
        request |= {"job": job.to_json(), "options": options.to_json()}
        checks = self._checks(request, key)
        if rows is not None:
            rows = _rows.checked(job, rows, files, checks.unless_repeated)
        if product is not None:
            request["product"] = [_axis(name, values) for name, values in product.items()]
            with checks.unless_repeated():
                _header.check_axes(job, files, [str(name) for name in product])
            if options.needs_rows():
                rows = _rows.of_product(request.pop("product"))
        if array is not None:
            request["indexes"] = indexes_text(array)
            if options.like:
                rows = _rows.of_indexes(request.pop("indexes"))
        inputs = Inputs(job.inputs, in_sweep=True)
        if rows is not None:
            # Estimates are no part of a key's digest, and what gave them may have been deleted.
            if options.like and checks.is_repeat:
                request["rows"] = _rows.describe(inputs.watch(rows))
            else:
                request["rows"] = self._stage(inputs.watch(rows), request, options)
        else:
            for index, row in _jobs_of(request) if inputs.vary() else ():
                inputs.add_row(index, row)
        checks.check_inputs(request["job"], inputs, job.inputs_as_is)
        with self._uploader() as uploader:
            request["job"] |= uploader.fields(inputs)
            return str(self._post("/v1/sweeps", request, _BULK_S)["id"])

    def rerun(
        self,
        sweep: Target,
        *,
        params: Mapping[str, str] | None = None,
        setup_script: str | None = None,
        files: Iterable[File] = (),
        inputs: Sources | None = None,
        inputs_as_is: Sequence[str] = (),
        reuse: bool = False,
        timeout_s: float | None = None,
        memory_mib: int | None = None,
        slots: int | None = None,
        retries: int | None = None,
        require: Mapping[str, str] | None = None,
        deadline: datetime | None = None,
        may_skip: Sequence[str] = (),
        key: str | None = None,
    ) -> str:
        """Makes a new sweep of a sweep's failed jobs.

        A job that `params` changes is another test, and clears no failure of the original.
        It must not test the old value, so `setup_script` and `files` replace the original's, or
        `reuse` says that those serve for the new value too.
        The settings that `update` takes replace the original's.
        Each of `inputs` replaces the original's of that name, which also makes other tests,
        unless it gives the jobs the same files. `may_skip` adds to the original's.
        """
        if isinstance(may_skip, str):
            raise TypeError(f"may_skip takes a list, such as [{may_skip!r}].")
        request = _submission(key, files) | present(
            selector=_selector(sweep), reuse=reuse, maySkip=list(may_skip)
        )
        if setup_script is not None:
            request["setupScript"] = setup_script
        request["set"] = values_text(params or {})
        request |= _changes(timeout_s, memory_mib, slots, retries, require, deadline)
        if not inputs:
            return str(self._post("/v1/reruns", request, _SCAN_S)["id"])

        def rows() -> Iterator[tuple[int, _rows.Row]]:
            chosen = Selection(sweep) if isinstance(sweep, str) else sweep
            where = {"state": "failed"} | {k.lower(): v for k, v in (chosen.where or {}).items()}
            for job in self.results(dataclasses.replace(chosen, where=where)):
                yield job.index or 0, job.params | request["set"]

        new_inputs = Inputs(inputs, in_sweep=True)
        for index, row in rows() if new_inputs.vary() else ():
            new_inputs.add_row(index, row)
        original = self.call(f"/v1/sweeps/{_in_path(request['selector'].get('id', ''))}")
        self._checks(request, key).check_inputs(original["job"], new_inputs, inputs_as_is)
        with self._uploader() as uploader:
            request |= uploader.fields(new_inputs, original["job"].get("inputs", []))
            return str(self._post("/v1/reruns", request, _SCAN_S)["id"])

    def job(self, job_id: str, *, live: bool = False) -> Job:
        """Reads one job. With `live`, a running job's worker is asked what it measures."""
        if live:
            request = _request(f"/v1/jobs/{_in_path(job_id)}?live=true", None, _BULK_S)
            return Job.from_json(self._cluster.call(request))
        return Job.from_json(self.call(f"/v1/jobs/{_in_path(job_id)}"))

    def logs(self, job_id: str) -> str:
        """The end of a job's output, also while it runs."""
        request = _request(f"/v1/jobs/{_in_path(job_id)}/logs", None, _BULK_S)
        return str(self._cluster.call(request).get("output", ""))

    def exec(self, job_id: str, command: Sequence[str]) -> Visit:
        """Runs a command beside a running job. It needs the right `exec`, and is recorded."""
        if isinstance(command, str):
            raise TypeError(f"command must be a list, such as {command.split()!r}.")
        return self._visit(job_id, "exec", {"command": list(command)})

    def open_file(
        self, job_id: str, path: str, *, follow: bool = False, last_bytes: int = 0
    ) -> Visit:
        """Opens a file in a running job's folder, whose bytes then come as `stdout`.

        With `follow`, it is read as it grows, until the job's command has ended. Unless
        `last_bytes` is 0, it is read from that far before its end.
        """
        request = {"path": path, "follow": follow, "lastBytes": last_bytes}
        return self._visit(job_id, "file", request)

    def _visit(self, job_id: str, kind: str, request: Json) -> Visit:
        post = functools.partial(self._post, patience_s=_BULK_S)
        begun = post(f"/v1/jobs/{_in_path(job_id)}/{kind}", request)
        return Visit(post, begun["visit"])

    def outputs(self, job: Job) -> list[StoredFile]:
        """The files that are stored with a job's result, or that it left when it was cancelled."""
        with contextlib.closing(self._store()) as store:
            return _downloads.listed(store, _downloads.stored_of(job.raw))

    def fetch(self, target: Target, out: str | os.PathLike[str]) -> int:
        """Downloads jobs' outputs, checks them, and returns how many they are.

        One job's arrive as out/PATH, a sweep's as out/INDEX/PATH, and a queue's as out/JOB/PATH.
        Nothing is written elsewhere, and a repeat fetches only what is missing. A `DamagedError`
        comes once all the sound files are written.
        """
        named = _selector(target).get("id", "")
        with contextlib.closing(self._store()) as store:
            return _job_files.fetch(store, named, self._listed(target), Path(out))

    def fetch_log(self, job_id: str, file: str | os.PathLike[str]) -> None:
        """Downloads the whole output of a job that has ended, and had `keep_log`."""
        job, path = self.job(job_id).raw, Path(file)
        result, stored = job.get("result"), _downloads.stored_of(job)
        if "log" in stored:
            log = _file_sets.whole(path.name, stored["log"])
            with contextlib.closing(self._store()) as store:
                _job_files.raise_for(_downloads.into(store, path.parent, [log]))
        elif result and not int(result.get("outputOffset", 0)):
            path.write_bytes(result.get("output", "").encode())
        else:
            raise NotFoundError(f"{job_id} has not ended, or only the end of its output was kept.")

    def status(self, target: Target) -> Counts:
        """Counts jobs by state."""
        if isinstance(target, str) and _job_files.is_sweep(target):
            return Counts.from_json(self.call(f"/v1/sweeps/{_in_path(target)}"))
        patience_s = _QUICK_S if isinstance(target, str) else _SCAN_S
        return Counts.from_json(self._post("/v1/query/count", _selector(target), patience_s))

    def wait(self, target: Target, *, timeout_s: float | None = None) -> Counts:
        """Returns once every job has ended. A `TimeoutError` leaves the jobs alone."""
        if isinstance(target, Selection) and "state" in map(
            str.lower, [*(target.where or {}), *(target.where_not or {})]
        ):
            raise ValueError(
                "wait takes no filter on state, which would leave out jobs that did not pass."
                " Leave it out, or count by state with status."
            )
        started = time.monotonic()
        before = None
        confirming = False
        while True:
            counts = self.status(target)
            # One count can see that a job has ended, and miss the one that it submitted.
            seen = (counts, counts.delete_mark)
            if counts.ended and (seen == before or not isinstance(target, Selection)):
                return counts
            before = seen
            confirming = counts.ended and not confirming
            if confirming:
                continue
            waited_s = time.monotonic() - started
            if timeout_s is not None and waited_s >= timeout_s:
                raise TimeoutError(f"After {timeout_s:g} s, {target} has not ended: {counts}")
            time.sleep(min(0.5, 0.02 + waited_s / 10))

    def sweeps(
        self, search: str = "", *, queue: str = "", unfinished: bool = False, late: bool = False
    ) -> Iterator[Json]:
        """Yields sweeps, newest first, as the API describes them.

        Each word of `search` must be in a sweep's name, queue, submitter, ID or command.
        """
        query = {"search": search, "queue": queue, "pageSize": "100"}
        query |= {"unfinishedOnly": str(unfinished).lower(), "lateOnly": str(late).lower()}
        while True:
            path = f"/v1/sweeps?{urlencode(query, quote_via=quote)}"
            reply = self._cluster.call(_request(path, None, _SCAN_S))
            yield from reply.get("sweeps", [])
            query["pageToken"] = reply.get("nextPageToken", "")
            if not query["pageToken"]:
                return

    def failures(
        self, target: Target, *, pattern: str = "", field: str = "", limit: int = 20
    ) -> list[Json]:
        """The largest groups of failed jobs with one cause, as the API describes them.

        The cause is that `field` of a job's result, or else what `pattern` matches in its output.
        """
        request = {"selector": _selector(target), "pattern": pattern, "field": field}
        reply = self._post("/v1/query/failures", request | {"limit": limit}, _SCAN_S)
        return list(reply.get("groups", []))

    def stragglers(self, sweep: str, *, limit: int = 100) -> list[Json]:
        """A sweep's running jobs that are far past their expected times, worst first.

        Each has its `id`, `machine`, `runningSeconds` and `expectedSeconds`.
        """
        path = f"/v1/sweeps/{_in_path(sweep)}/stragglers?limit={limit:d}"
        return list(self._cluster.call(_request(path, None, _SCAN_S)).get("jobs", []))

    def cases(self, job: Job) -> list[Case]:
        """All the test cases of a job's result. A job may fail with none, so gate on its state."""
        report = job.raw.get("result", {}).get("report", {})
        cases = report.get("cases", [])
        if "list" in report or len(cases) < int(report.get("counts", {}).get("total", 0)):
            path = f"/v1/jobs/{_in_path(job.id)}/cases?pageToken="
            pages = _pages(lambda token: self._cluster.call(_request(path + token, None, _BULK_S)))
            cases = [case for page in pages for case in page.get("cases", [])]
        return list(map(Case.from_json, cases))

    def compare(
        self,
        old: str,
        new: str,
        *,
        match: Sequence[str] = (),
        cases: bool = False,
        by_name: bool = False,
        by_job: bool = False,
    ) -> Comparison:
        """What differs between two sweeps that have ended, each with its reruns and waivers.

        A test is named by the columns of `match`, or by all that both have. With `cases`, each
        case of such a job is a test, as it is if both sweeps have reports, unless `by_job`. With
        `by_name`, cases go by their names alone.
        """
        columns = match.split(",") if isinstance(match, str) else list(match)
        request = {"old": old, "new": new, "match": columns, "cases": cases, "byName": by_name}
        if by_job:
            request["byJob"] = True

        def ask(token: str) -> Json:
            return self._post("/v1/query/compare", request | {"pageToken": token}, 4 * _SCAN_S)

        return Comparison.from_pages(list(_pages(ask)))

    def results(self, target: Target, *, brief: bool = False) -> Iterator[Job]:
        """Yields every job as it stands now, a sweep's in order, in constant memory.

        With `brief`, jobs come faster, and without their parameters, settings and attempts.
        """
        if isinstance(target, Selection) and target.with_reruns:
            # This is refused if all passed, but a rerun that failed may have been lost.
            self.status(Selection(target.id, indexes=target.indexes, with_reruns=True))
        yield from self._listed(target, brief)

    def _listed(self, target: Target, brief: bool = False) -> Iterator[Job]:
        request = {"selector": _selector(target), "pageSize": _PAGE_JOBS, "brief": brief}

        def ask(token: str) -> Json:
            return self._post("/v1/query/list", request | {"pageToken": token}, _BULK_S)

        for reply in _pages(ask):
            yield from map(Job.from_json, reply.get("jobs", []))

    def follow(
        self, target: Target, *, cursor: str = "", from_now: bool = False, brief: bool = False
    ) -> Iterator[Page]:
        """Yields each job once, when it has ended, for ever. An idle second yields an empty page.

        It starts from `cursor`, or else from the first job that ever ended or, with `from_now`,
        from this call. A page's cursor is good in any process, for as long as the cluster lasts.
        """
        request = {"selector": _selector(target), "pageSize": _PAGE_JOBS, "brief": brief}
        first = self._ended(request | {"cursor": cursor, "fromNow": from_now and not cursor})
        return itertools.chain([first], self._pages_after(first, request))

    def as_ended(self, job_or_sweep: str, *, brief: bool = False) -> Iterator[Job]:
        """Yields each of a sweep's jobs when it has ended, and stops after the last.

        It raises `ConflictError` if a job ends again, since the cluster has then lost history.
        """
        total = self.status(job_or_sweep).total
        jobs = (job for page in self.follow(job_or_sweep, brief=brief) for job in page.jobs)
        return itertools.islice(_each_once(jobs), total)

    def cancel(self, target: Target) -> int:
        """Cancels the jobs that have not ended, and returns how many those were."""
        return self._act("VERB_CANCEL", target)

    def hold(self, target: Target) -> int:
        """Keeps queued jobs from starting, and returns how many this changed."""
        return self._act("VERB_HOLD", target)

    def release(self, target: Target) -> int:
        """Undoes `hold`."""
        return self._act("VERB_RELEASE", target)

    def prioritize(self, target: Target, priority: int) -> int:
        """Gives jobs another priority, and returns how many this changed."""
        return self._act("VERB_PRIORITIZE", target, priority=priority)

    def update(
        self,
        target: Target,
        *,
        timeout_s: float | None = None,
        memory_mib: int | None = None,
        slots: int | None = None,
        retries: int | None = None,
        require: Mapping[str, str] | None = None,
        deadline: datetime | None = None,
    ) -> int:
        """Changes the settings of jobs that have not ended, and returns how many those are.

        It binds attempts that start later. A longer timeout, and more retries, also reach those
        that run. A timeout or memory of 0 means none. Each of `require` replaces that one label,
        and an empty value removes it. A `deadline` is only for a whole sweep.
        """
        changes = _changes(timeout_s, memory_mib, slots, retries, require, deadline)
        return self._act("VERB_UPDATE", target, changes=changes)

    def requeue(self, target: Target, *, elsewhere: bool = False) -> int:
        """Has running jobs save if they can and go to the head of their line, and returns how many.

        With `elsewhere`, each then runs on another machine, if any could run it.
        """
        return self._act("VERB_REQUEUE", target, elsewhere=elsewhere)

    def fail(self, target: Target, reason: str) -> int:
        """Ends running jobs as failed, with their files and with no retry. Returns how many."""
        return self._act("VERB_FAIL", target, reason=reason)

    def waive(self, target: Target, reason: str) -> int:
        """Lets jobs that have already failed pass a gate or a dependency, and returns how many."""
        return self._act("VERB_WAIVE", target, reason=reason)

    def set_pool(self, name: str, size: int) -> None:
        """Makes or resizes a pool, whose size binds once this returns. 0 removes it."""
        self._post("/v1/pools", {"name": name, "size": size}, _BULK_S)

    def set_team(
        self,
        name: str,
        *,
        queue_prefix: str | None = None,
        weight: int | None = None,
        max_slots: int | None = None,
    ) -> Team:
        """Makes a team, or changes the settings that are given. A limit binds once this returns."""
        settings = {"queuePrefix": queue_prefix, "weight": weight, "maxSlots": max_slots}
        given = {field: value for field, value in settings.items() if value is not None}
        return Team.from_json(self._post("/v1/teams", {"name": name, **given}, _BULK_S))

    def remove_team(self, name: str) -> None:
        """Removes a team, if there is one. Its queues, jobs and usage stay."""
        self._post("/v1/teams/remove", {"name": name}, _BULK_S)

    def teams(self) -> list[Team]:
        """All teams, by name."""
        return [Team.from_json(team) for team in self.call("/v1/teams").get("teams", [])]

    def usage(
        self,
        by: Literal["team", "queue", "sweep", "submitter"] = "team",
        since_s: float = 30 * 86_400,
    ) -> list[UsageRow]:
        """Slot time, largest first, from the start of the hour or day that was so long ago."""
        return [UsageRow.from_json(row) for row in self._usage(by, since_s).get("rows", [])]

    def idle_cost(self, since_s: float = 30 * 86_400) -> float:
        """What connected machines' empty slots have cost, over the same time as in `usage`."""
        return float(self._usage("team", since_s).get("idleCost", 0))

    def _usage(self, by: str, since_s: float) -> Json:
        query = {"by": f"USAGE_BY_{by.upper()}", "sinceMs": max(1, round(since_s * 1000))}
        return self._cluster.call(_request(f"/v1/usage?{urlencode(query)}", None, _SCAN_S))

    def add_webhook(self, name: str, url: str) -> str:
        """Adds or replaces a webhook, and returns its new secret. It needs an admin's token."""
        return str(self._post("/v1/webhooks", {"name": name, "url": url}, _BULK_S)["secret"])

    def remove_webhook(self, name: str) -> None:
        """Its events wait for a day, in case it is added again."""
        self._post("/v1/webhooks/remove", {"name": name}, _BULK_S)

    def back_up(self, file: str | os.PathLike[str]) -> int:
        """Saves the whole cluster, as of one instant, and returns the file's size.

        It needs an admin's token. The file is written whole or not at all, for its owner alone.
        """

        def page_at(cursor: str) -> Json:
            patience_s = _BULK_S if cursor else _SCAN_S
            return self._post("/v1/cluster/backup", {"cursor": cursor}, patience_s)

        return _backup.save(page_at, file)

    def call(self, path: str, body: Json | None = None) -> Json:
        """Makes any call of the HTTP API: a POST, which gets a key, or with no body a GET."""
        if body is None:
            return self._cluster.call(_request(path, None, _QUICK_S))
        # A second pull would be granted jobs of its own, which nobody would hear of.
        patience_s = _PULL_S if path == "/v1/leases" else _QUICK_S
        return self._post(path, body, patience_s)

    def _post(self, path: str, body: Json, patience_s: float) -> Json:
        keyed = _keys.ensure(path, body)
        return self._cluster.call(_request(path, encode(keyed), patience_s, keyed.get("key", "")))

    def _store(self) -> Store:
        call = functools.partial(self._post, patience_s=_SCAN_S)
        return Store(call, self._give_up_after_s, self._progress)

    def _checks(self, request: Json, key: str | None) -> SubmissionChecks:
        call = functools.partial(self._post, patience_s=_SCAN_S)
        return SubmissionChecks(call, request, has_own_key=bool(key))

    def _uploader(self) -> "contextlib.closing[_job_files.Uploader]":
        return contextlib.closing(_job_files.Uploader(self._store))

    def _submit(self, jobs: list[bytes], submission: Json) -> list[str]:
        keyed = _keys.ensure("/v1/jobs", submission)
        request = _request("/v1/jobs", encode_with(keyed, "jobs", jobs), _QUICK_S, keyed["key"])
        return list(self._cluster.call(request)["ids"])

    def _stage(self, rows: Iterable[_rows.Row], sweep: Json, options: SweepOptions) -> Json:
        past = None
        if options.like:
            past = _past_runs.PastRuns(self._earlier_jobs(options.like), options.match)
        with tempfile.TemporaryFile() as file:
            row_set = _rows.spool(rows, file, past)
            request = {"key": sweep["key"], "options": sweep["options"], "rowSet": row_set}
            for offset, chunk in _rows.chunks(file):
                body = encode_with(request | {"offset": offset}, "rows", chunk)
                self._cluster.call(_request("/v1/rows", body, _BULK_S))
        return row_set

    def _earlier_jobs(self, like: str | os.PathLike[str]) -> Iterator[Json]:
        if not isinstance(like, str) or not re.fullmatch(r"s[\w-]+", like) or Path(like).is_file():
            yield from _past_runs.exported(like)
            return
        sweeps = [like]
        while sweeps:
            sweep = sweeps.pop()
            sweeps += self.call(f"/v1/sweeps/{sweep}").get("reruns", [])
            yield from (job.raw for job in self.results(sweep))

    def _pages_after(self, page: Page, request: Json) -> Iterator[Page]:
        while True:
            page = self._ended(request | {"cursor": page.cursor, "waitMs": _FOLLOW_WAIT_MS})
            yield page

    def _ended(self, request: Json) -> Page:
        reply = self._post("/v1/query/follow", request, _BULK_S)
        while reply.get("behind") and not reply.get("jobs"):
            onward = request | {"cursor": reply["cursor"], "fromNow": False}
            reply = self._post("/v1/query/follow", onward, _BULK_S)
        return Page([Job.from_json(job) for job in reply.get("jobs", [])], reply["cursor"])

    def _act(self, verb: str, target: Target, **details: int | str | Json) -> int:
        request = {"verb": verb, "selector": _selector(target), **details}
        reply = self._post("/v1/actions", request, _BULK_S)
        return int(reply.get("changed", 0))


def _request(path: str, body: bytes | None, patience_s: float, key: str = "") -> Request:
    small = len(body) <= _SMALL_BYTES if body and path == "/v1/jobs" else False
    hurried = small or (body is None and re.fullmatch(r"/v1/jobs/[^/?]+", path) is not None)
    return Request(path, body, patience_s, _ATTEMPT_LIMIT_S * patience_s, hurried, key)


def _changes(
    timeout_s: float | None,
    memory_mib: int | None,
    slots: int | None,
    retries: int | None,
    require: Mapping[str, str] | None,
    deadline: datetime | None,
) -> Json:
    changes = {
        "timeoutMs": None if timeout_s is None else math.ceil(timeout_s * 1000),
        "memoryMib": memory_mib,
        "slots": slots,
        "retries": retries,
        "require": values_text(require) if require else None,
        "deadlineMs": deadline and round(deadline.timestamp() * 1000),
    }
    return {name: value for name, value in changes.items() if value is not None}


def _checked(job: JobSpec, checks: SubmissionChecks) -> tuple[Json, Inputs]:
    draft, inputs = job.to_json(), Inputs(job.inputs)
    checks.check_inputs(draft, inputs, job.inputs_as_is)
    return draft, inputs


def _each_once(jobs: Iterator[Job]) -> Iterator[Job]:
    seen: defaultdict[int, int] = defaultdict(int)  # A bit for each index.
    for job in jobs:
        block, bit = divmod(job.index or 0, 1_024)
        if seen[block] >> bit & 1:
            raise ConflictError(
                f"{job.id} has ended a second time, so the cluster has lost history, and jobs that"
                " were yielded may have other results now. Read them all again."
            )
        seen[block] |= 1 << bit
        yield job


def _jobs_of(sweep: Json) -> Iterator[tuple[int, _rows.Row]]:
    if "product" in sweep:
        return enumerate(_rows.of_product(sweep["product"]), start=1)
    return ((index, {}) for index in _job_files.each_index(sweep["indexes"]))


def _submission(key: str | None, files: Iterable[File]) -> Json:
    files = list(files)
    shipped = present(
        files=[file.to_json() for file in files if not file.folder],
        folders=[file.path for file in files if file.folder],
        folderTimes=[
            {"path": file.path, "writtenNs": str(file.written_ns)}
            for file in files
            if file.folder and file.written_ns
        ],
    )
    return present(key=key or _keys.draw(), files=shipped)


def _axis(name: str, values: Iterable[_rows.Value]) -> Json:
    if isinstance(values, str):
        raise TypeError(f"The values of {name!r} must be a list, such as {[values]!r}.")
    return {"name": name, "values": [spelling(value) for value in values]}


def _selector(target: Target) -> Json:
    return (Selection(target) if isinstance(target, str) else target).to_json()


def _in_path(job_or_sweep: str) -> str:
    return quote(job_or_sweep, safe=":")


def _pages(ask: Callable[[str], Json]) -> Iterator[Json]:
    """Takes the way from a page's token to that page."""
    yield (page := ask(""))
    while token := page.get("nextPageToken"):
        yield (page := ask(token))
