"""Inputs, outputs and logs, on a real cluster."""

import dataclasses
import os
import tempfile
import unittest
from itertools import permutations
from pathlib import Path
from unittest import mock
from unittest.mock import ANY

import squall
from clusters import Cluster, local_cluster
from squall import ConflictError, InvalidError, JobSpec, Selection, SweepOptions


def shell(script: str) -> list[str]:
    return ["sh", "-c", script]


def tree(root: Path) -> dict[str, tuple[bytes, bool, int]]:
    files = (path for path in root.rglob("*") if path.is_file())
    return {
        str(it.relative_to(root)): (it.read_bytes(), os.access(it, os.X_OK), it.stat().st_mtime_ns)
        for it in files
    }


class FilesTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        started = local_cluster("--server-count=1", "--workers=1", "--slots=4")
        cls.cluster = started.__enter__()
        cls.addClassCleanup(started.__exit__, None, None, None)

    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.dir = Path(folder.name)
        self.client = self.cluster.client()
        self.addCleanup(self.client.close)

    def write(self, path: str, data: bytes) -> Path:
        file = self.dir / path
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(data)
        return file

    def test_a_faulty_text_in_an_input_is_refused_unless_a_glob_excuses_it(self) -> None:
        self.write("src/a/cases.csv", b"1,2\r\n")
        self.write("src/image", b"\0\r\n")
        job = JobSpec(shell("ls src/* | xargs -n1 sh"), inputs={"src": self.dir / "src"})
        tables = dataclasses.replace(job, inputs_as_is=["src/**/*.{tsv,csv}"])

        with self.assertRaisesRegex(InvalidError, "src/a/cases.csv has carriage.*inputs_as_is"):
            self.client.submit(job)
        first = self.client.submit(tables, key="as-is")
        self.assertEqual(first, self.client.submit(job, key="as-is"))
        filler = b"# filler\n" * 100_000
        for text, refusal in (
            (b"FW=1\r\n", "carriage returns"),
            (b"\xef\xbb\xbfset -e\n", "byte-order mark"),
            ("set -e\n".encode("utf-16"), "byte-order mark"),
            (b"#!/bin/sh\r\n\0", "carriage returns"),
            (b"#$ -t 1-9\n", "would not obey"),
            (filler + b"run $PBS_ARRAYID", "PBS_ARRAYID"),
        ):
            self.write("src/z", text)
            with self.subTest(refusal), self.assertRaisesRegex(InvalidError, f"src/z .*{refusal}"):
                self.client.sweep(tables, rows=iter([{"test": "boot"}]))

    def test_each_job_must_have_the_index_that_its_input_names(self) -> None:
        for number in range(3):
            self.write(f"s/{number}", b"# filler\n" * 100_000 + b"test $PBS_ARRAYID = 4\n")
        lacks = JobSpec(["sh", "s/0"], inputs={"s": self.dir / "s"})
        has = dataclasses.replace(lacks, env={"PBS_ARRAYID": "4"})

        with self.assertRaisesRegex(InvalidError, "PBS_ARRAYID"):
            self.client.submit_all([has] * 150 + [lacks])
        self.assertTrue(self.client.wait(self.client.submit(has)).all_succeeded)

    def test_sound_inputs_cost_no_check(self) -> None:
        self.write("s/run.sh", b"true")
        with mock.patch.object(self.client, "_post", wraps=self.client._post) as post:
            self.client.submit(JobSpec(["sh", "s/run.sh"], inputs={"s": self.dir / "s"}))
        self.assertNotIn("/v1/query/scripts", [call.args[0] for call in post.call_args_list])

    def test_a_keyed_repeat_gets_its_id_before_any_check(self) -> None:
        job = JobSpec(["true"], inputs={"t": self.write("t", b"true\n")})
        earlier = self.client.sweep(job, array="1-2")
        self.client.wait(earlier)
        inputs, passes = {"t": self.write("t2", b"true\r\n")}, {"state": "succeeded"}
        chosen = Selection(earlier, where=passes)
        rerun = self.client.rerun(chosen, inputs=inputs, inputs_as_is=["t"], key="again")
        self.assertEqual(rerun, self.client.rerun(chosen, inputs=inputs, key="again"))
        with self.assertRaisesRegex(InvalidError, "carriage returns"):
            self.client.rerun(chosen, inputs=inputs, key="another")

        like = SweepOptions(like=earlier)
        first = self.client.sweep(job, array="1-2", options=like, key="like")
        self.client.wait(rerun)
        self.client.call("/v1/actions", {"verb": "VERB_DELETE", "selector": {"id": earlier}})
        self.assertEqual(first, self.client.sweep(job, array="1-2", options=like, key="like"))
        with self.assertRaises(ConflictError):
            self.client.sweep(job, array="1-3", options=like, key="like")

    def test_a_rerun_is_the_same_test_if_its_job_gets_the_same_files_and_modes(self) -> None:
        self.write("v/a/data", b"a")
        file = self.write("v/b/data", b"b")
        inputs = {"v": f"{self.dir}/v/{{test}}"}
        job = JobSpec(["sh", "-c", f"grep a v/data || ls {self.dir}/later"], inputs=inputs)
        sweep = self.client.sweep(job, product={"test": ["a", "b"]}, key="modes")
        self.client.wait(sweep)
        self.write("later", b"")

        for mode, passes in (0o755, False), (0o644, True):
            file.chmod(mode)
            self.client.wait(self.client.rerun(sweep, inputs=inputs))
            counts = self.client.wait(Selection(sweep, with_reruns=True))
            self.assertEqual(passes, counts.all_succeeded)
        file.chmod(0o755)
        with self.assertRaises(ConflictError):
            self.client.sweep(job, product={"test": ["a", "b"]}, key="modes")

    def test_each_jobs_inputs_are_stored_before_the_next_job_is_made(self) -> None:
        jobs = (
            JobSpec(["grep", seed, "seed"], inputs={"seed": self.write("seed", seed.encode())})
            for seed in ("first", "two")
        )
        for job_id in self.client.submit_all(jobs):
            self.assertTrue(self.client.wait(job_id).all_succeeded)

    def test_a_tree_comes_back_as_it_went_and_a_damaged_file_is_named(self) -> None:
        self.write("in/large", os.urandom(40 << 20))
        self.write("in/é/empty", b"")
        self.write("in/run.sh", b"true").chmod(0o755)
        for number in range(200):
            self.write(f"in/many/{number}", os.urandom(number))
        oldest_first = ("many", "", "large", "é", "run.sh")
        for second, path in enumerate(oldest_first, start=1):
            os.utime(self.dir / "in" / path, (second, second))
        spec = JobSpec(
            shell(
                "cp -R --preserve=timestamps in out && "
                f"cd in && find . -type f -exec stat -c '%n %.9Y' {{}} + > {self.dir}/times"
            ),
            inputs={"in": self.dir / "in"},
            outputs=["out"],
        )
        job_id = self.client.submit_async(spec).result()
        self.assertTrue(self.client.wait(job_id).all_succeeded)

        self.assertEqual(self.client.fetch(job_id, self.dir / "got"), 203)
        # An input's files are dated at the job's start, in their order. Outputs keep their times.
        sent = tree(self.dir / "in")
        lines = map(str.split, (self.dir / "times").read_text("utf-8").splitlines())
        given = {path.removeprefix("./"): int(time.replace(".", "")) for path, time in lines}
        dated = {path: (data, runs, given[path]) for path, (data, runs, _) in sent.items()}
        self.assertEqual(tree(self.dir / "got/out"), dated)
        for one, other in permutations(sent, 2):
            if sent[one][2] < sent[other][2]:
                self.assertLess(given[one], given[other], (one, other))
        seconds = [int((self.dir / "got/out" / path).stat().st_mtime) for path in oldest_first]
        self.assertEqual(seconds, sorted(set(seconds)))

        job = self.client.job(job_id)
        assert job.result
        uploaded = job.raw["spec"]["inputs"][0]["files"]["sha256"]
        self.assertEqual(job.result.input_digests, {"in": uploaded})
        large = next(it for it in self.client.outputs(job) if it.path == "out/large")
        with next(self.cluster.folder.glob(f"objects/**/{large.object}")).open("r+b") as stored:
            stored.write(b"not what it was")
        with self.assertRaisesRegex(squall.DamagedError, "out/large: .* does not match"):
            self.client.fetch(job_id, self.dir / "again")
        self.assertEqual(len(tree(self.dir / "again")), 202)

    def test_rows_get_their_own_inputs_and_a_later_job_gets_all_their_outputs(self) -> None:
        for name in ("good", "bad"):
            self.write(f"old/{name}.txt", name.encode())
        self.write("new/bad.txt", b"good now")
        test = JobSpec(
            shell("seq 30000; cp v copy; grep -q good v"),
            inputs={"v": f"{self.dir}/old/{{name}}.txt"},
            outputs=["copy"],
            keep_log="failed",
        )
        sweep = self.client.sweep(test, rows=[{"name": "good"}, {"name": "bad"}])
        self.assertEqual(self.client.wait(sweep).failed, 1)
        self.client.fetch(Selection(sweep, where={"state": "failed"}), self.dir / "triage")
        self.assertEqual(tree(self.dir / "triage"), {"2/copy": (b"bad", False, ANY)})
        self.client.fetch_log(f"{sweep}:2", self.dir / "log")
        self.assertEqual(len((self.dir / "log").read_text().splitlines()), 30_000)

        rerun = self.client.rerun(sweep, inputs={"v": f"{self.dir}/new/{{name}}.txt"})
        merge = self.client.submit(JobSpec(shell("cat all/*/copy"), inputs={"all": f"job:{rerun}"}))
        self.client.wait(merge)
        self.assertEqual(self.client.logs(merge), "good now")

    def test_a_file_that_a_row_lacks_is_refused_before_anything_is_submitted(self) -> None:
        self.write("1.txt", b"")
        spec = JobSpec(["true"], name="lacking", inputs={"v": f"{self.dir}/{{index}}.txt"})
        with self.assertRaisesRegex(FileNotFoundError, r"2\.txt"):
            self.client.sweep(spec, array="1-2")
        self.assertEqual(list(self.client.sweeps("lacking")), [])
