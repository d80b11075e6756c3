"""The eight JSON calls, their statuses and their limits."""

import base64
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from driver.waiting import eventually

from audit.api import state_of
from audit.record import Json
from audit.tests.case import ClusterCase

TRUE = {"command": ["true"]}
UNPLACEABLE = b'{"jobs": [{"command": ["true"], "require": {"test": "none"}}]}'
MIB = 1 << 20


def encoded(size: int) -> str:
    return base64.b64encode(bytes(n % 251 for n in range(size))).decode()


class HttpTest(ClusterCase):
    options = ("--workers", "0", "--lease", "20s")
    labels = itertools.count()

    def setUp(self) -> None:
        """Each test's jobs go to that test's pulls alone."""
        self.label = {"test": str(next(self.labels))}

    def submit(self, **fields: object) -> str:
        job = {**TRUE, "require": self.label, **fields}
        return str(self.expect(self.user.settle("/v1/jobs", {"jobs": [job]}))["ids"][0])

    def lease(self) -> Json:
        return self.take(1, labels=self.label)[0]

    def total(self) -> int:
        return int(self.expect(self.user.settle("/v1/query/count", {})).get("total", 0))

    def test_a_job_object_follows_its_life(self) -> None:
        job_id = self.submit(command=["echo", "é 漢 \U0001f600", ""])
        self.assertRegex(job_id, r"^[A-Za-z0-9][\w:.-]{0,30}$")
        job = self.read(job_id)
        self.assertEqual((job_id, "queued", 0), (job["id"], state_of(job), job.get("epoch", 0)))
        lease = self.lease()
        self.assertEqual(["echo", "é 漢 \U0001f600", ""], lease["command"])
        self.assertEqual((1, 20_000), (lease["epoch"], int(lease["ttlMs"])))
        self.assertEqual(
            {}, self.expect(self.report(lease, "complete", exitCode=0, output="é\0\x1b\n"))
        )
        self.expect(self.report(lease, "complete", exitCode=3, output="second"))
        job = self.expect(self.user.settle(f"/v1/jobs/{job_id}/cancel", {}))
        self.assertEqual(("succeeded", "é\0\x1b\n"), (state_of(job), job["result"]["output"]))
        self.expect(self.report(lease, "release"), 409)
        self.expect(self.report(lease, "checkpoint", sequence=1, data="YQ=="), 409)
        self.assertEqual([job_id], self.lost(lease))

    def test_a_repeated_release_or_retried_failure_gets_409(self) -> None:
        job_id = self.submit(retries=1)
        for verb, fields in (("release", {}), ("complete", {"exitCode": 1})):
            lease = self.lease()
            self.expect(self.report(lease, verb, **fields))
            self.expect(self.report(lease, verb, **fields), 409)
            job = self.read(job_id)
            self.assertEqual(("queued", lease["epoch"]), (state_of(job), job["epoch"]))
        self.expect(self.report(self.lease(), "complete", exitCode=-7))
        self.assertEqual(-7, self.read(job_id)["result"]["exitCode"])

    def test_an_epoch_that_was_never_granted_is_refused(self) -> None:
        job_id = self.submit()
        for epoch in (0, 1):
            self.expect(
                self.report({"jobId": job_id, "epoch": epoch}, "complete", exitCode=0), 400, 409
            )
        self.lease()
        for epoch in (0, 2, 2**32 + 1, -1):
            stale = {"jobId": job_id, "epoch": epoch}
            statuses = (409,) if epoch == 2 else (400, 409)
            self.expect(self.report(stale, "complete", exitCode=0), *statuses)
            self.expect(self.report(stale, "release"), *statuses)
        self.assertEqual([job_id], self.lost({"jobId": job_id, "epoch": 2}))
        self.assertEqual("running", state_of(self.read(job_id)))

    def test_checkpoints_keep_their_bytes_and_their_64_bit_sequence(self) -> None:
        self.submit()
        lease = self.lease()
        self.expect(self.report(lease, "checkpoint", sequence=0, data="YQ=="), 400)
        self.expect(self.report(lease, "checkpoint", sequence=1, data="not base64!"), 400)
        self.expect(self.report(lease, "checkpoint", sequence=1, data=encoded(MIB + 1)), 400, 413)
        for sequence, data in ((1, ""), (2**31, encoded(MIB)), (2**62, encoded(3))):
            self.expect(self.report(lease, "checkpoint", sequence=str(sequence), data=data))
            self.expect(self.report(lease, "checkpoint", sequence=str(sequence), data=data))
            self.expect(self.report(lease, "checkpoint", sequence=str(sequence), data="YQ=="), 409)
            self.expect(self.report(lease, "release"))
            lease = self.lease()
            saved = lease["checkpoint"]
            self.assertTrue((sequence, data) == (int(saved["sequence"]), saved.get("data", "")))
        self.expect(self.report(lease, "checkpoint", sequence=str(2**64 - 1), data=""), 200, 400)
        self.expect(self.report(lease, "checkpoint", sequence=5, data=""), 409)

    def test_long_output_keeps_its_tail_or_is_refused(self) -> None:
        job_id = self.submit()
        call = self.report(self.lease(), "complete", exitCode=0, output="漢" * 100_000 + "end")
        self.expect(call, 200, 400, 413)
        if call.ok:
            self.assertRegex(self.read(job_id)["result"]["output"], "^漢{20000,}end$")

    def test_bad_submissions_name_the_cause_and_save_nothing(self) -> None:
        before = self.total()
        bad_jobs: list[tuple[str, Json]] = [
            ("command", {"command": []}),
            ("command", {"command": [""]}),
            ("command", {"command": ["a\0b"]}),
            ("command", {"command": {"a": 1}}),
            ("command", {"command": ["x" * 4 * MIB]}),
            ("comand", {"comand": ["true"]}),
            ("slots", {**TRUE, "slots": -1}),
            ("slots", {**TRUE, "slots": 1.5}),
            ("slots", {**TRUE, "slots": 2**32 - 1}),
            ("priority", {**TRUE, "priority": 2**31}),
            ("priority", {**TRUE, "priority": "high"}),
            ("queue", {**TRUE, "queue": "q" * 100_000}),
            ("a=b", {**TRUE, "env": {"A=B": "c"}}),
            ("signal", {**TRUE, "checkpointSignal": "NOPE"}),
        ]
        for cause, job in bad_jobs:
            with self.subTest(str(job)[:60]):
                reply = self.expect(self.user.call("/v1/jobs", {"jobs": [TRUE, job]}), 400, 413)
                self.assertEqual("INVALID_ARGUMENT", reply["code"])
                self.assertIn(cause, reply["message"].lower())
                self.assertLess(len(reply["message"]), 1000)
        for body in (
            *(b"", b"{", b"{}", b"[]", b"null", b'{"jobs": []}', b'{"jobs": [null]}'),
            *(b"[" * 100_000, UNPLACEABLE + UNPLACEABLE, UNPLACEABLE.replace(b"true", b"\xff\xfe")),
            UNPLACEABLE.replace(b"true", rb"\ud800"),
        ):
            with self.subTest(body[:70]):
                self.assertTrue(self.expect(self.user.send("/v1/jobs", body), 400, 413)["message"])
        self.assertEqual(before, self.total())

    def test_a_request_past_8_mib_gets_413(self) -> None:
        self.expect(self.cluster.api().send("/v1/jobs", UNPLACEABLE.ljust(8 * MIB)))
        self.expect(self.cluster.api().send("/v1/jobs", UNPLACEABLE.ljust(8 * MIB + 1)), 413)

    def test_tokens_give_only_their_own_rights(self) -> None:
        job_id = self.submit()
        writes: list[tuple[str, Json]] = [
            ("/v1/jobs", {"jobs": [TRUE]}),
            (f"/v1/jobs/{job_id}/cancel", {}),
        ]
        made = self.cluster.squall("token", "create", "viewer", "--role", "read-only")
        viewer = self.cluster.api(made.stdout.strip())
        for path, request in writes:
            self.expect(self.worker.call(path, request), 403)
            self.expect(viewer.call(path, request), 403)
        self.expect(viewer.call("/v1/leases", {"worker": "w", "slots": 1}), 403)
        self.expect(viewer.call(f"/v1/jobs/{job_id}"))
        self.cluster.squall("token", "revoke", "viewer")
        time.sleep(1)
        for stranger in (self.cluster.api(""), self.cluster.api("wrong"), viewer):
            for path, body in (*writes, (f"/v1/jobs/{job_id}", None), ("/v1/leases", {})):
                self.assertEqual(
                    "UNAUTHENTICATED", self.expect(stranger.call(path, body), 401)["code"]
                )
        self.assertEqual("queued", state_of(self.read(job_id)))

    def test_an_unknown_job_gets_404_from_every_call(self) -> None:
        real = self.submit()
        for job_id in ("nope", real + "9", real + ":1", "x" * 500, "%20", "%C3%A9"):
            with self.subTest(job_id[:20]):
                lease = {"jobId": job_id, "epoch": 1}
                self.expect(self.user.call(f"/v1/jobs/{job_id}"), 404)
                self.expect(self.user.call(f"/v1/jobs/{job_id}/cancel", {}), 404)
                self.expect(self.report(lease, "complete", exitCode=0), 404)
                self.expect(self.report(lease, "release"), 404)
                self.expect(self.report(lease, "checkpoint", sequence=1), 404)

    def test_one_unknown_lease_does_not_spoil_a_renewal(self) -> None:
        self.submit()
        self.assertEqual(["nope"], self.lost(self.lease(), {"jobId": "nope", "epoch": 1}))
        self.assertEqual([], self.lost())

    def test_the_path_names_the_job_whatever_the_body_says(self) -> None:
        named, other = self.submit(), self.submit()
        self.expect(self.user.call(f"/v1/jobs/{named}/cancel", {"id": other}), 200, 400)
        self.assertEqual("queued", state_of(self.read(other)))

    def test_fifty_clients_with_one_key_get_one_job(self) -> None:
        request = {"key": "shared", "jobs": [{**TRUE, "require": self.label}]}
        before, clients = self.total(), [self.cluster.api() for _ in range(50)]
        with ThreadPoolExecutor(50) as pool:
            calls = list(pool.map(lambda api: api.settle("/v1/jobs", request), clients))
        self.assertEqual(1, len({self.expect(call)["ids"][0] for call in calls}))
        spelt_out = {**TRUE, "require": self.label, "queue": "default", "slots": 1}
        self.expect(self.user.settle("/v1/jobs", {"key": "shared", "jobs": [spelt_out]}))
        for jobs in ([spelt_out] * 2, [{**spelt_out, "priority": 1}], [TRUE]):
            self.expect(self.user.settle("/v1/jobs", {"key": "shared", "jobs": jobs}), 409)
        self.assertEqual(before + 1, self.total())

    def test_a_pull_sees_every_job_whose_submission_was_answered(self) -> None:
        for _ in range(50):
            job_id = self.submit()
            pull = {"worker": "w", "slots": 1, "waitMs": 0, "labels": self.label}
            leases = self.expect(self.worker.settle("/v1/leases", pull)).get("leases", [])
            self.assertEqual([job_id], [lease["jobId"] for lease in leases])

    def test_grants_follow_priority_and_fit_the_free_slots(self) -> None:
        ids = [self.submit(priority=priority) for priority in (-5, 0, 7)]
        wide = self.submit(slots=4, priority=9)
        self.assertEqual(ids[::-1], [self.lease()["jobId"] for _ in ids])
        pull = {"worker": "w", "slots": 4, "waitMs": 5000, "labels": self.label}
        self.assertEqual(
            wide, self.expect(self.worker.call("/v1/leases", pull))["leases"][0]["jobId"]
        )

    def test_a_pull_waits_for_as_long_as_it_asks(self) -> None:
        pull = {"worker": "w", "slots": 1, "waitMs": 12_000, "labels": self.label}
        with ThreadPoolExecutor(1) as pool:
            parked = pool.submit(self.worker.call, "/v1/leases", pull)
            self.assertFalse(eventually(parked.done, 9))
            job_id = self.submit()
        self.assertEqual(job_id, self.expect(parked.result())["leases"][0]["jobId"])

    def test_a_pull_whose_caller_hung_up_gets_no_job(self) -> None:
        pull = {"worker": "gone", "slots": 1, "waitMs": 30_000, "labels": self.label}
        self.assertTrue(self.cluster.worker_api(timeout_s=1).call("/v1/leases", pull).in_doubt)
        time.sleep(2)
        job_id = self.submit()
        time.sleep(1)
        self.assertEqual("queued", state_of(self.read(job_id)))

    def test_health_metrics_and_the_dashboard_share_the_port(self) -> None:
        anybody = self.cluster.api("")
        self.expect(anybody.call("/healthz"))
        metrics = self.expect(anybody.call("/metrics"))["text"]
        for name in ("caught_up", "partitions_leaderless", "disk_free_bytes", "jobs_queued"):
            self.assertRegex(metrics, rf"(?m)^squall_{name}\b")
        self.assertIn("<html", self.expect(anybody.call("/"))["text"])
