"""Jobs that share calls."""

import sys
import threading
import unittest
from concurrent.futures import Future
from unittest import mock

import squall
from scripted import Json, scripted
from squall import Client, JobSpec, _batcher

JOB = JobSpec(["true"])


def saves_all(_path: str, request: Json) -> tuple[int, Json]:
    return 200, {"ids": [job["queue"] for job in request["jobs"]]}


class SubmitAsyncTest(unittest.TestCase):
    def test_a_callback_may_submit_while_too_many_jobs_wait(self) -> None:
        watched, all_submitted = threading.Event(), threading.Event()
        follow_ups: list[Future[str]] = []

        def saves_once_watched(path: str, request: Json) -> tuple[int, Json]:
            watched.wait(60)
            return saves_all(path, request)

        with scripted(saves_once_watched) as url:
            client = Client(url, "token")

            def follow_up(_: Future[str]) -> None:
                with mock.patch.object(_batcher, "_JOBS_WAITING", 0):
                    follow_ups.extend(client.submit_async(JOB) for _ in range(3))
                all_submitted.set()

            client.submit_async(JOB).add_done_callback(follow_up)
            watched.set()
            self.assertTrue(all_submitted.wait(60))
            client.close()
        self.assertEqual([future.result(0) for future in follow_ups], ["default"] * 3)

    def test_a_callback_that_exits_stops_no_other_job(self) -> None:
        watched = threading.Event()

        def saves_once_watched(path: str, request: Json) -> tuple[int, Json]:
            watched.wait(60)
            return saves_all(path, request)

        with scripted(saves_once_watched) as url, self.assertLogs("squall") as log:
            client = Client(url, "token")
            futures = [client.submit_async(JOB) for _ in range(50)]
            for future in futures:
                future.add_done_callback(lambda _: sys.exit("refused"))
            watched.set()
            self.assertEqual([future.result(30) for future in futures], ["default"] * 50)
            client.close()
        self.assertIn("SystemExit: refused", log.output[0])

    def test_jobs_are_sent_though_no_thread_can_start(self) -> None:
        start = threading.Thread.start

        def as_at_exit(thread: threading.Thread) -> None:
            if thread.name.startswith("squall"):
                raise RuntimeError("can't create new thread at interpreter shutdown")
            start(thread)

        with (
            scripted(saves_all) as url,
            mock.patch.object(threading.Thread, "start", as_at_exit),
            Client(url, "token") as client,
        ):
            self.assertEqual(client.submit_async(JOB).result(60), "default")

    def test_a_full_queue_neither_fails_nor_holds_up_the_jobs_of_another(self) -> None:
        hotfix_saved = threading.Event()
        bulk_calls = threading.Semaphore(0)

        def bulk_is_full(path: str, request: Json) -> tuple[int, Json]:
            if all(job["queue"] == "hotfix" for job in request["jobs"]):
                return saves_all(path, request)
            bulk_calls.release()
            hotfix_saved.wait(60)
            return 403, {"message": "Not that queue."}

        with scripted(bulk_is_full) as url, Client(url, "token") as client:
            bulk = []
            for _ in range(4):
                bulk.append(client.submit_async(JobSpec(["true"], queue="bulk")))
                self.assertTrue(bulk_calls.acquire(timeout=60))
            bulk.append(client.submit_async(JobSpec(["true"], queue="bulk")))
            try:
                hotfix = client.submit_async(JobSpec(["true"], queue="hotfix"))
                self.assertEqual(hotfix.result(30), "hotfix")
            finally:
                hotfix_saved.set()
        for future in bulk:
            self.assertIsInstance(future.exception(0), squall.DeniedError)
