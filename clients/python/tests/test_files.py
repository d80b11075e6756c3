"""Inputs, outputs and logs, on a real cluster."""

import dataclasses
import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock
from unittest.mock import ANY

import squall
from clusters import Cluster, local_cluster
from squall import ConflictError, InvalidError, JobSpec, Selection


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

    def test_a_faulty_script_that_a_job_names_in_an_input_is_refused(self) -> None:
        self.write("src/sound.sh", b"true\n")
        self.write("src/outer.sh", b"cd src && . ./settings\n")
        self.write("src/settings", b"FW=1\r\n")
        inputs = {"src": self.dir / "src"}
        outer = JobSpec(["sh", "src/outer.sh"], inputs=inputs)
        by_row = JobSpec(["sh", "src/{test}.sh"], inputs=inputs)

        with self.assertRaisesRegex(InvalidError, "src/settings has carriage returns"):
            self.client.submit(outer)
        with self.assertRaisesRegex(InvalidError, "inputs_as_is"):
            self.client.sweep(by_row, rows=iter([{"test": "outer"}, {"test": "sound"}]))
        self.client.sweep(by_row, product={"test": ["sound"]})
        first = self.client.submit(dataclasses.replace(outer, inputs_as_is=["src"]), key="as-is")
        self.assertEqual(first, self.client.submit(outer, key="as-is"))

    def test_a_fault_is_found_however_long_the_scripts_and_however_it_is_named(self) -> None:
        filler = b"# filler\n" * 10_000
        for number in range(8):
            self.write(f"s/many/{number}.sh", filler + (b". s/lib" if number == 7 else b""))
        self.write("s/lib", b"FW=1\r\n")
        self.write("s/late150.sh", filler + b"run $PBS_ARRAYID")
        inputs = {"s": self.dir / "s"}

        with self.subTest("beyond many"), self.assertRaisesRegex(InvalidError, "s/lib has carr"):
            self.client.submit(JobSpec(shell("for t in s/many/*; do sh $t; done"), inputs=inputs))
        with self.subTest("far down"), self.assertRaisesRegex(InvalidError, "PBS_ARRAYID"):
            self.client.submit(JobSpec(["sh", "s/late150.sh"], inputs=inputs))
        with self.subTest("in a late job"), self.assertRaisesRegex(InvalidError, "PBS_ARRAYID"):
            self.client.submit_all(
                JobSpec(shell("sh s/late$N.sh"), env={"N": str(n)}, inputs=inputs)
                for n in range(151)
            )
        for name in "./lib", "/lib", "many/../lib":
            with self.subTest(name), self.assertRaisesRegex(InvalidError, "s/lib has carriage"):
                self.client.sweep(JobSpec(["sh", "s/{t}"], inputs=inputs), product={"t": [name]})

    def test_a_shell_script_from_windows_is_refused_however_it_is_reached(self) -> None:
        for number in range(8):
            self.write(f"s/{number}.sh", b"bash s/%d.sh\n" % (number + 1) + b"# filler\n" * 28_000)
        self.write("s/cube.msh", b"1 2\r\n")
        job = JobSpec(["bash", "s/0.sh"], inputs={"s": self.dir / "s"})
        for name, text in ("8.sh", b"true"), ("a", b"#!/bin/bash"), ("b", b"# b\r\nset -e"):
            script = self.write(f"s/{name}", text + b"\r\n")
            with self.subTest(name), self.assertRaisesRegex(InvalidError, f"s/{name} has carr"):
                self.client.submit(job)
            script.unlink()
        self.client.submit(job)

    def test_a_script_may_have_its_index_set_by_one_that_it_sources(self) -> None:
        self.write("s/run.sh", b". s/index.sh\ntest $PBS_ARRAYID = 4\n")
        self.write("s/index.sh", b"PBS_ARRAYID=$SQUALL_INDEX\n")
        job = JobSpec(["sh", "s/run.sh"], inputs={"s": self.dir / "s"})
        self.assertTrue(self.client.wait(self.client.sweep(job, array="4")).all_succeeded)

    def test_of_many_namesakes_the_one_that_runs_is_followed(self) -> None:
        for number in range(300):
            self.write(f"s/t{number}/run.sh", b"sh steps.sh" if number == 99 else b"true")
        self.write("s/t99/steps.sh", b"run $PBS_ARRAYID")
        self.write("s/a/run.sh", b"run $PBS_ARRAYID")
        inputs = {"s": self.dir / "s"}
        with self.assertRaisesRegex(InvalidError, r"steps\.sh uses PBS_ARRAYID"):
            self.client.submit(JobSpec(shell("cd s/t99 && sh run.sh"), inputs=inputs))
        self.client.submit(JobSpec(shell("cd s/t98 && sh run.sh"), inputs=inputs))

    def test_many_rows_scripts_may_share_one_that_sets_their_index(self) -> None:
        for number in range(150):
            self.write(f"s/{number}.sh", b". s/index.sh\ntest $PBS_ARRAYID\n")
        self.write("s/index.sh", b"PBS_ARRAYID=$SQUALL_INDEX\n")
        job = JobSpec(["sh", "s/{index}.sh"], inputs={"s": self.dir / "s"})
        self.client.cancel(self.client.sweep(job, array=range(150)))

    def test_a_table_from_windows_that_nothing_names_costs_no_check(self) -> None:
        self.write("s/run.sh", b"true")
        self.write("s/vectors.csv", b"1,2\r\n")
        with mock.patch.object(self.client, "_post", wraps=self.client._post) as post:
            self.client.submit(JobSpec(["sh", "s/run.sh"], inputs={"s": self.dir / "s"}))
        self.assertNotIn("/v1/query/scripts", [call.args[0] for call in post.call_args_list])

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
        spec = JobSpec(
            shell("cp -R --preserve=timestamps in out"),
            inputs={"in": self.dir / "in"},
            outputs=["out"],
        )
        job_id = self.client.submit_async(spec).result()
        self.assertTrue(self.client.wait(job_id).all_succeeded)

        self.assertEqual(self.client.fetch(job_id, self.dir / "got"), 203)
        self.assertEqual(tree(self.dir / "got/out"), tree(self.dir / "in"))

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
