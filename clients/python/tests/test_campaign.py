"""Submitting, reading and steering jobs on three servers with a real worker."""

import itertools
import os
import sys
import tempfile
import time
import unittest
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import ClassVar
from unittest import mock

import squall
from clusters import Cluster, local_cluster
from squall import Client, File, Job, JobSpec, Page, Selection, State, SweepOptions

# No worker has this label, so such a job stays queued.
WAITS = JobSpec(["true"], require={"rack": "none"})


def output(job: Job) -> str:
    assert job.result
    return job.result.output


def take(pages: Iterator[Page], count: int) -> Page:
    """Whole pages, until they hold that many jobs or a minute has passed."""
    jobs: list[Job] = []
    for page in itertools.islice(pages, count + 60):
        jobs += page.jobs
        if len(jobs) >= count:
            break
    return Page(jobs, page.cursor)


class CampaignTest(unittest.TestCase):
    cluster: ClassVar[Cluster]
    client: ClassVar[Client]

    @classmethod
    def setUpClass(cls) -> None:
        stack = ExitStack()
        cls.addClassCleanup(stack.close)
        cls.cluster = stack.enter_context(local_cluster("--workers=1", "--slots=8"))
        cls.client = stack.enter_context(cls.cluster.client())

    def test_a_sweep_is_found_by_name_and_its_failures_by_a_pattern(self) -> None:
        job = JobSpec(["sh", "-c", "echo code E$(({index} % 2)); exit 1"], name="Needle & 50%")
        sweep = self.client.sweep(job, array=range(1, 4))
        self.client.wait(sweep)

        self.assertEqual([found["id"] for found in self.client.sweeps("needle & 50%")], [sweep])
        self.assertEqual(list(self.client.sweeps("needle", unfinished=True)), [])
        groups = self.client.failures(sweep, pattern=r"E\d")
        self.assertEqual([(it["count"], it["message"]) for it in groups], [(2, "E1"), (1, "E0")])

    def test_a_backup_is_private_and_makes_a_cluster_with_the_same_jobs(self) -> None:
        sweep = self.client.sweep(WAITS, array=range(1, 2001))
        self.client.cancel(sweep)
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "backup")
            worker = Client(self.cluster.urls, self.cluster.worker_token)
            with worker, self.assertRaises(squall.DeniedError):
                worker.back_up(file)
            self.assertEqual(list(Path(folder).iterdir()), [])

            self.assertEqual(self.client.back_up(file), file.stat().st_size)

            self.assertEqual(file.stat().st_mode & 0o777, 0o600)
            options = ["--server-count=1", "--workers=0", f"--restore={file}"]
            with local_cluster(*options) as restored, restored.client() as client:
                self.assertEqual(client.status(sweep), self.client.status(sweep))

    def run_job(self, spec: JobSpec, *files: File) -> Job:
        job_id = self.client.submit(spec, files=files)
        self.client.wait(job_id, timeout_s=60)
        return self.client.job(job_id)

    def test_a_job_gets_its_settings_and_files_and_returns_its_result(self) -> None:
        script = b'#!/bin/sh\necho "$WORD"; echo \'{"rpm": 7}\' >"$SQUALL_RESULT"; exit 3'
        job = self.run_job(
            JobSpec(["./spin"], env={"WORD": "größe ✓"}), File("spin", script, executable=True)
        )
        self.assertEqual(job.state, State.FAILED)
        self.assertEqual(job.result, squall.Result(3, "größe ✓\n", {"rpm": 7}, "failed", 1))
        self.assertEqual(self.client.logs(job.id), "größe ✓\n")

    def test_a_straggler_is_listed_and_requeued(self) -> None:
        job = JobSpec(["sh", "-c", 'test "{n}$SQUALL_EPOCH" != 11 || sleep 600'])
        sweep = self.client.sweep(job, product={"n": [1, 2]})
        deadline = time.monotonic() + 120
        while not (found := self.client.stragglers(sweep)) and time.monotonic() < deadline:
            time.sleep(0.5)
        self.assertEqual([one["id"] for one in found], [f"{sweep}:1"])

        self.assertEqual(self.client.requeue(sweep, elsewhere=True), 1)
        self.assertEqual(self.client.wait(sweep, timeout_s=60).succeeded, 2)

    def test_a_job_gets_an_empty_folder(self) -> None:
        job = self.run_job(JobSpec(["test", "-d", "out/logs"]), File("out/logs", folder=True))
        self.assertEqual(job.state, State.SUCCEEDED)

    def test_rows_give_settings_a_pool_admits_them_and_a_rerun_changes_them(self) -> None:
        options = SweepOptions(slots_column="cores", memory_column="ram", priority_column="cores")
        job = JobSpec(["sh", "-c", "echo $SQUALL_SLOTS; exit 1"], pool="seats")
        sweep = self.client.sweep(job, product={"cores": [2, 3], "ram": ["64M"]}, options=options)
        self.assertEqual(self.client.call(f"/v1/jobs/{sweep}/explain")["reason"], "pool")
        self.client.set_pool("seats", 1)
        self.client.wait(sweep, timeout_s=60)
        self.assertEqual([output(job) for job in self.client.results(sweep)], ["2\n", "3\n"])

        rerun = self.client.rerun(sweep, timeout_s=90, memory_mib=128)
        spec = self.client.job(f"{rerun}:2").raw["spec"]
        self.assertEqual(
            (spec["slots"], spec["memoryMib"], int(spec["timeoutMs"])), (3, 128, 90_000)
        )
        self.client.cancel(rerun)

    def test_a_retried_job_loads_the_checkpoint_that_it_saved(self) -> None:
        program = (
            "import squall, sys\n"
            "print(saved := squall.load_checkpoint())\n"
            "squall.save_checkpoint(b'step 1')\n"
            "squall.save_checkpoint(b'step 2')\n"
            "sys.exit(0 if saved else 75)\n"
        )
        path = {"PYTHONPATH": str(Path(squall.__file__).resolve().parents[1])}
        job = self.run_job(JobSpec([sys.executable, "-c", program], env=path, retry_on=[75]))
        self.assertEqual((job.state, output(job)), (State.SUCCEEDED, "b'step 2'\n"))

    def test_long_jobs_start_first_by_a_column_or_by_an_earlier_sweep(self) -> None:
        def order(sweep: str) -> list[int | None]:
            return [job.index for job in self.client.as_ended(sweep)]

        nap = JobSpec(["sleep", "{s}"])
        by_column = SweepOptions(max_running=1, estimate_column="took")
        product = {"took": ["1s", "", "1h"], "s": ["0"]}
        self.assertEqual(
            order(self.client.sweep(nap, product=product, options=by_column)), [2, 3, 1]
        )

        earlier = self.client.sweep(nap, rows=[{"test": "a", "s": 0}, {"test": "b", "s": 3}])
        self.client.wait(earlier, timeout_s=60)
        with tempfile.TemporaryDirectory() as folder:
            export = Path(folder, "earlier.jsonl.gz")
            self.cluster.export(earlier, export)
            for like in (earlier, export):
                options = SweepOptions(max_running=1, like=like, match=["TEST"])
                rows: list[dict[str, str | int]] = [{"test": test, "s": 0} for test in "abc"]
                self.assertEqual(
                    order(self.client.sweep(nap, rows=rows, options=options)), [3, 2, 1]
                )
                by_index = SweepOptions(max_running=1, like=like)
                array = self.client.sweep(JobSpec(["true"]), array="1-3", options=by_index)
                self.assertEqual(order(array), [3, 2, 1])
        with self.assertRaisesRegex(ValueError, "no column 'seed'"):
            self.client.sweep(nap, rows=rows, options=SweepOptions(like=earlier, match=["seed"]))

    def test_jobs_take_turns_in_slices(self) -> None:
        script = (
            '[ -e "$SQUALL_CHECKPOINT" ] && exit;'
            " trap 'echo 1 > n; mv n $SQUALL_CHECKPOINT' USR1;"
            " while :; do sleep 0.05; done"
        )
        job = JobSpec(["sh", "-c", script], checkpoint_signal="USR1", slice_s=0.5, preempt=True)
        sweep = self.client.sweep(job, array="1-2", options=SweepOptions(max_running=1))

        first = next(iter(self.client.as_ended(sweep)))
        self.client.cancel(sweep)

        self.assertEqual(first.raw["attempts"][0]["detail"], "its slice was over")
        self.assertTrue(first.raw["spec"]["preempt"])

    def test_a_key_makes_a_repeat_harmless(self) -> None:
        ids = self.client.submit_all([WAITS, WAITS], key="nightly")
        self.assertEqual(self.client.submit_all([WAITS, WAITS], key="nightly"), ids)
        with self.assertRaises(squall.ConflictError):
            self.client.submit_all([WAITS], key="nightly")

    def test_one_bad_job_does_not_fail_those_that_shared_its_call(self) -> None:
        good = JobSpec(["true"], queue="mixed", require=WAITS.require)
        futures = [self.client.submit_async(JobSpec([]) if i == 70 else good) for i in range(200)]
        self.assertIsInstance(futures.pop(70).exception(), squall.InvalidError)
        self.assertEqual(len({future.result() for future in futures}), 199)
        self.assertEqual(self.client.status(Selection(queue="mixed")).total, 199)

    def test_an_array_yields_each_job_as_it_ends(self) -> None:
        sweep = self.client.sweep(JobSpec(["echo", "{index}"]), array=range(0, 9, 4))
        ended = {job.index: output(job) for job in self.client.as_ended(sweep)}
        self.assertEqual(ended, {0: "0\n", 4: "4\n", 8: "8\n"})

    def test_a_product_is_rerun_with_a_parameter_changed(self) -> None:
        sweep = self.client.sweep(
            JobSpec(["test", "{firmware}", "=", "good"]),
            product={"firmware": ["good", "bad"], "seed": range(3)},
        )
        counts = self.client.wait(sweep, timeout_s=60)
        self.assertEqual((counts.succeeded, counts.failed, counts.all_succeeded), (3, 3, False))
        rerun = self.client.rerun(sweep, params={"firmware": "good"})
        self.assertTrue(self.client.wait(rerun, timeout_s=60).all_succeeded)
        self.assertEqual([job.index for job in self.client.results(rerun)], [4, 5, 6])
        family = Selection(sweep, with_reruns=True)
        counts = self.client.wait(family, timeout_s=60)
        self.assertEqual((counts.succeeded, counts.failed, counts.all_succeeded), (6, 3, False))

    def test_a_pipeline_goes_on_past_a_skip_and_a_waived_failure(self) -> None:
        codes = JobSpec(["sh", "-c", "exit {code}"], skip_on=[77])
        tests = self.client.sweep(codes, product={"code": [0, 77, 1]})
        self.assertFalse(self.client.wait(tests, timeout_s=60).all_succeeded)
        others = Selection(tests, where_not={"code": ["0", "77"]})
        self.assertEqual(self.client.waive(others, "known"), 1)

        post = self.client.sweep(JobSpec(["true"], after_each=tests), array="1-3")
        report = self.run_job(JobSpec(["true"], after=[tests, post]))

        self.assertEqual(report.state, State.SUCCEEDED)
        counts = self.client.status(tests)
        self.assertEqual((counts.skipped, counts.waived, counts.all_succeeded), (1, 1, True))
        _, skipped, waived = self.client.results(tests)
        self.assertTrue(skipped.result and skipped.result.skipped)
        self.assertEqual(waived.waiver and waived.waiver.reason, "known")

    def test_a_filter_on_state_passes_no_gate(self) -> None:
        sweep = self.client.sweep(JobSpec(["test", "{index}", "=", "1"]), array="1-2")
        self.client.wait(sweep, timeout_s=60)
        passed = Selection(sweep, where={"State": "succeeded"})
        counts = self.client.status(passed)
        self.assertEqual((counts.total, counts.succeeded, counts.all_succeeded), (1, 1, False))
        with self.assertRaisesRegex(ValueError, "no filter on state"):
            self.client.wait(passed)

    def test_a_pass_on_a_plain_rerun_is_flaky(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            sweep = self.client.sweep(JobSpec(["test", "-e", f"{folder}/ready"]), array="1")
            self.client.wait(sweep, timeout_s=60)
            Path(folder, "ready").touch()
            self.client.rerun(sweep)
            family = Selection(sweep, with_reruns=True)
            counts = self.client.wait(family, timeout_s=60)
        self.assertEqual((counts.all_succeeded, counts.flaky), (True, 1))
        self.assertEqual([job.flaky for job in self.client.results(family)], [True])

    def test_jobs_whose_finally_script_failed_can_be_rerun(self) -> None:
        job = JobSpec(["true"], finally_script="[ $SQUALL_INDEX != 2 ]")
        sweep = self.client.sweep(job, array="1-3")
        self.client.wait(sweep, timeout_s=60)
        rerun = self.client.rerun(Selection(sweep, where={"state": "finally_failed"}))
        self.assertEqual([job.id for job in self.client.as_ended(rerun)], [f"{rerun}:2"])

    def test_rows_from_a_generator_come_back_in_order_over_many_pages(self) -> None:
        def rows() -> Iterator[dict[str, str]]:
            return ({"test": f'é "{i}"\n', "pad": "x" * 100} for i in range(12_001))

        options = SweepOptions(max_running=5)
        sweep = self.client.sweep(WAITS, rows=rows(), options=options, key="rows")
        self.assertEqual([job.params for job in self.client.results(sweep)], list(rows()))
        self.assertEqual(self.client.sweep(WAITS, rows=rows(), options=options, key="rows"), sweep)

    def test_cancel_takes_only_what_is_selected(self) -> None:
        sweep = self.client.sweep(WAITS, product={"firmware": ["a", "b"], "seed": range(50)})
        self.assertEqual(self.client.cancel(Selection(sweep, where={"firmware": "b"})), 50)
        self.assertEqual(self.client.hold(Selection(sweep, indexes=[1, 2, 3])), 3)
        self.assertEqual(self.client.release(sweep), 3)
        self.assertEqual(self.client.prioritize(f"{sweep}:1", 9), 1)
        with self.assertRaises(TimeoutError):
            self.client.wait(sweep, timeout_s=0)
        self.assertEqual(self.client.cancel(sweep), 50)
        self.assertEqual(self.client.wait(sweep).cancelled, 100)

    def test_another_client_carries_on_from_a_cursor(self) -> None:
        queue = Selection(queue="followed")
        spec = JobSpec(["true"], queue="followed")
        self.run_job(spec)
        pages = self.client.follow(queue, from_now=True)
        first = self.client.submit_all([spec] * 5)
        seen = take(pages, 5)
        second = self.client.submit_all([spec] * 5)
        with self.cluster.client() as other:
            later = take(other.follow(queue, cursor=seen.cursor), 5)
        self.assertCountEqual([job.id for job in seen.jobs], first)
        self.assertCountEqual([job.id for job in later.jobs], second)

    def test_no_job_is_doubled_or_missed_while_its_server_is_frozen(self) -> None:
        spec = JobSpec(["true"], queue="failover")
        with self.cluster.client() as client:
            pages = client.follow(Selection(queue="failover"))
            futures = [client.submit_async(spec) for _ in range(100)]
            with self.cluster.frozen(self.cluster.urls.index(client._cluster.favourite.url)):
                futures += [client.submit_async(spec) for _ in range(100)]
                ids = [future.result() for future in futures]
            self.assertCountEqual([job.id for job in take(pages, 200).jobs], ids)
            self.assertEqual(client.status(Selection(queue="failover")).total, 200)

    def test_a_team_is_made_changed_and_removed_and_its_usage_stays(self) -> None:
        self.client.set_team("fw", queue_prefix="fw-", weight=3, max_slots=1)
        team = self.client.set_team("fw", max_slots=0)
        self.assertEqual((team.queue_prefix, team.weight, team.max_slots), ("fw-", 3, 0))
        self.assertEqual(self.client.teams(), [team])
        self.client.wait(self.client.submit(JobSpec(["sleep", "0.2"], queue="fw-main")))
        self.client.remove_team("fw")

        self.assertEqual(self.client.teams(), [])
        (row,) = (row for row in self.client.usage() if row.is_team)
        self.assertEqual((row.name, row.jobs), ("fw", 1))
        self.assertGreaterEqual(row.slot_seconds, 0.2)
        self.assertIn("fw-main", [row.name for row in self.client.usage("queue", since_s=600)])

    def test_a_sweep_costs_its_share_of_its_machines_price(self) -> None:
        with self.cluster.worker("--label=rented=yes", "--price=3600", "--dedicated"):
            sweep = self.client.sweep(JobSpec(["sleep", "3"], require={"rented": "yes"}), array="1")
            self.client.wait(sweep)

            (row,) = (row for row in self.client.usage("sweep") if row.name == sweep)
            self.assertGreaterEqual(row.slot_seconds, 3)
            self.assertAlmostEqual(row.cost, row.slot_seconds, places=2)
            self.assertGreater(self.client.idle_cost(), 0)

    def test_refusals_have_a_type_and_name_their_cause(self) -> None:
        with self.assertRaisesRegex(squall.InvalidError, "command"):
            self.client.submit(JobSpec([]))
        with self.assertRaises(squall.NotFoundError):
            self.client.job("no such/job")
        with self.assertRaises(squall.NotFoundError):
            self.client.wait("jzzzzzz-0")
        for token in (self.cluster.worker_token, "wrong"):
            with Client(self.cluster.urls, token) as client, self.assertRaises(squall.DeniedError):
                client.submit(WAITS)

    def test_the_local_cluster_is_found_with_no_settings(self) -> None:
        home = {"HOME": str(self.cluster.folder.parents[1])}
        with mock.patch.dict(os.environ, home, clear=True), Client() as client:
            self.assertTrue(client.call("/v1/cluster")["clusterId"])
