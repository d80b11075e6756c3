"""A change happens once, and its answer is true."""

import itertools
import os
import threading
import unittest
import warnings
from unittest import mock

import squall
from scripted import Json, Script, scripted
from squall import Client, JobSpec

JOB = JobSpec(["true"])
ENDED = {"id": "s1:1", "index": 1, "state": "JOB_STATE_SUCCEEDED"}
DELETE = {"verb": "VERB_DELETE", "selector": {"id": "s1"}}


def in_turn(*statuses: int) -> Script:
    left = list(statuses)
    return lambda _path, _request: (left.pop(0), {"message": "Nothing was deleted."})


class OutcomesTest(unittest.TestCase):
    def test_every_change_is_repeated_under_one_key(self) -> None:
        seen: list[Json] = []

        def fails_once(_path: str, request: Json) -> tuple[int, Json]:
            seen.append(request)
            return 503 if len(seen) % 2 else 200, {"message": "No leader."}

        paths = ["jobs", "sweeps", "reruns", "actions", "fleet", "queues", "pools", "tokens/revoke"]
        paths += ["jobs/j1/exec", "cluster/home"]
        with scripted(fails_once) as url, Client(url, "token") as client:
            for path in paths:
                client.call(f"/v1/{path}", {})
            client.set_pool("p", 1)
            client.call("/v1/tokens", {"name": "ci"})
        calls = [request["callId"] for request in seen[:6]]
        self.assertEqual((calls[::2], len(set(calls))), (calls[1::2], 3))
        keys = [request.get("key") or request.get("secret") for request in seen]
        self.assertEqual(keys[::2], keys[1::2])
        self.assertEqual(len(set(keys) - {None}), len(paths) + 2)

    def test_wait_ends_only_when_two_counts_in_a_row_have_the_same_jobs(self) -> None:
        counts = [{"total": total, "succeeded": total} for total in (1, 2)]
        counts += [{"total": 2, "succeeded": 2, "deleteMark": 1}]
        counts += [{"total": 3, "succeeded": 2, "failed": 1}] * 2
        with scripted(lambda *_: (200, counts.pop(0))) as url, Client(url, "token") as client:
            self.assertEqual(client.wait(squall.Selection(queue="ci")).failed, 1)

    def test_an_error_that_is_not_the_clusters_verdict_is_repeated(self) -> None:
        for failure in ((500, {"message": "A bug."}), (500, {}), (404, {}), (409, {})):
            answers = iter([failure, (200, {"ids": ["j1"]})])
            with scripted(mock.Mock(side_effect=answers)) as url, Client(url, "token") as client:
                self.assertEqual("j1", client.submit(JOB))

    def test_follow_is_not_idle_while_it_is_behind(self) -> None:
        def answer(_path: str, request: Json) -> tuple[int, Json]:
            cursor = request["cursor"] + "x"
            return 200, {"cursor": cursor, "behind": True, "jobs": [ENDED] * (cursor == "xxx")}

        with scripted(answer) as url, Client(url, "token") as client:
            self.assertEqual(1, len(next(client.follow("s1")).jobs))

    def test_a_job_that_ends_twice_does_not_stand_in_for_the_last(self) -> None:
        reply = {"total": 2, "cursor": "x", "jobs": [ENDED]}
        with scripted(lambda *_: (200, reply)) as url, Client(url, "token") as client:
            self.assertRaises(squall.ConflictError, list, client.as_ended("s1:1"))

    def test_a_listing_with_reruns_is_refused_where_its_count_is(self) -> None:
        def answer(path: str, _request: Json) -> tuple[int, Json]:
            return (409, {"message": "Lost."}) if "count" in path else (200, {"jobs": [ENDED]})

        with scripted(answer) as url, Client(url, "token") as client:
            folded = squall.Selection("s1", where={"state": "failed"}, with_reruns=True)
            self.assertRaises(squall.ConflictError, list, client.results(folded))
            self.assertEqual(1, len(list(client.results("s1"))))

    def test_a_refusal_after_a_lost_answer_is_an_unknown_outcome(self) -> None:
        for status in (400, 401, 403, 404, 409):
            with (
                scripted(in_turn(503, status)) as url,
                Client(url, "token") as client,
                self.assertRaisesRegex(
                    squall.UnavailableError, "(?s)may have.*Nothing was deleted"
                ),
            ):
                client.call("/v1/actions", DELETE)

    def test_a_refusal_of_the_only_attempt_stands(self) -> None:
        with scripted(in_turn(400, 404, 409)) as url, Client(url, "token") as client:
            for error in (squall.InvalidError, squall.NotFoundError, squall.ConflictError):
                with self.assertRaises(error):
                    client.call("/v1/actions", DELETE)

    def test_a_lost_copy_of_a_refused_batch_makes_no_job_twice(self) -> None:
        self.assertEqual(self.submit_with_a_lost_copy(arrives_early=True), "a bad b c d")
        self.assertEqual(self.submit_with_a_lost_copy(arrives_early=False), "a InvalidError b c d")

    def submit_with_a_lost_copy(self, arrives_early: bool) -> str:
        """The copy arrives once its bad job has become sound: before the next call, or last."""
        saved: dict[str, list[str]] = {}
        lost: dict[str, list[str]] = {}
        ahead, batched = threading.Semaphore(0), threading.Event()

        def answer(_path: str, request: Json) -> tuple[int, Json]:
            key, jobs = request["key"], [job["name"] for job in request["jobs"]]
            if jobs == ["ahead"]:
                ahead.release()
                batched.wait(60)
                return 200, {"ids": jobs}
            if "bad" in jobs and not lost:
                lost[key] = jobs
                return 503, {"message": "No answer."}
            if "bad" in jobs and key not in saved:
                saved.update(lost if arrives_early else {})
                return 400, {"message": "No such webhook."}
            is_its_key = saved.setdefault(key, jobs) == jobs
            return (200, {"ids": jobs}) if is_its_key else (409, {"message": "Used."})

        with (
            mock.patch("squall._batcher._CALLS_FOR_A_QUEUE", 1),
            scripted(answer) as url,
            Client(url, "token") as client,
        ):
            client.submit_async(JobSpec(["true"], name="ahead"))
            ahead.acquire()
            names = ("a", "bad", "b", "c", "d")
            ids = [client.submit_async(JobSpec(["true"], name=name)) for name in names]
            batched.set()
            told = [type(it.exception()).__name__ if it.exception() else it.result() for it in ids]
        jobs = itertools.chain.from_iterable((lost | saved).values())
        self.assertCountEqual(jobs, [it for it in told if it != "InvalidError"])
        return " ".join(told)

    def test_nothing_to_rerun_does_not_hold_for_an_attempt_that_comes_later(self) -> None:
        with scripted(in_turn(503, 400, 400)) as url, Client(url, "token") as client:
            for error in (squall.UnavailableError, squall.InvalidError):
                with self.assertRaises(error):
                    client.rerun("s1")

    def test_an_attempt_that_succeeds_after_another_was_refused_gives_the_answer(self) -> None:
        arrivals, refused = itertools.count(), threading.Event()

        def first_is_slow(_path: str, _request: Json) -> tuple[int, Json]:
            if next(arrivals) == 0:
                refused.wait(60)
                return 200, {"changed": 3}
            threading.Timer(0.2, refused.set).start()
            return 409, {"message": "Nothing was deleted."}

        with (
            scripted(first_is_slow) as one,
            scripted(first_is_slow) as other,
            Client([one, other], "token") as client,
        ):
            self.assertEqual(client.call("/v1/actions", DELETE), {"changed": 3})

    def test_a_forked_child_shares_no_connection_with_its_parent(self) -> None:
        with (
            scripted(lambda _path, request: (200, {"ids": [str(request["from"])]})) as url,
            Client(url, "token") as client,
            warnings.catch_warnings(),
        ):
            warnings.simplefilter("ignore", DeprecationWarning)
            parents = client.submit(JOB)
            if (child := os.fork()) == 0:
                code = 1
                try:
                    code = int(client.submit_async(JOB).result(60) == parents)
                finally:
                    os._exit(code)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
            self.assertEqual(client.submit(JOB), parents)
