"""Slurm's scripts and the real Snakemake, on real clusters."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from driver.processes import SQUALL

from clusters import local_cluster
from squall import Selection

SNAKEFILE = """
rule all:
    input: expand("out/{n}", n=range(3))

rule write:
    output: "out/{n}"
    resources: squall_queue="flow", mem_mb=500, runtime=5
    shell: "echo part > {output}; until [ -e go ]; do sleep 0.1; done; echo done >> {output}"
"""

SBATCH = """#!/bin/bash
#SBATCH --array=0-4:2 -c 2 --job-name=fw
#SBATCH --output="%x %2a.out" --error=%A_%a.err
srun -n 1 --cpu-bind=cores echo $SLURM_ARRAY_TASK_ID/$SLURM_ARRAY_TASK_COUNT $SLURM_CPUS_PER_TASK $1
echo "$SLURM_JOB_ID" >&2
[ $SLURM_ARRAY_TASK_ID != 2 ] || exit 3
[ $SLURM_ARRAY_TASK_ID != 4 ] || srun -n 2 true
true
"""


class SbatchTest(unittest.TestCase):
    def test_an_array_runs_as_under_slurm_and_an_srun_that_cannot_fails_its_job(self) -> None:
        with (
            tempfile.TemporaryDirectory() as name,
            local_cluster("--server-count=1", "--workers=1", "--slots=6") as cluster,
            cluster.client() as client,
        ):
            Path(name, "job.sbatch").write_text(SBATCH)
            command = [str(SQUALL), "submit", f"--cluster={cluster.folder}", "--wait"]
            command += [f"--sbatch={name}/job.sbatch", f"--cwd={name}", "quick"]
            sweep = subprocess.run(
                command, stdout=subprocess.PIPE, text=True, check=False
            ).stdout.strip()

            codes = {job.index: job.result.exit_code for job in client.results(sweep) if job.result}
            self.assertEqual({0: 0, 2: 3, 4: 137}, codes)
            self.assertEqual("2/3 2 quick\n", Path(name, "fw 02.out").read_text())
            self.assertEqual(f"{sweep}_2\n", Path(name, f"{sweep}_2.err").read_text())
            self.assertEqual(f"0/3 2 quick\n{sweep}_0\n", client.logs(f"{sweep}:0"))


@unittest.skipUnless(shutil.which("snakemake"), "needs Snakemake")
class SnakemakeTest(unittest.TestCase):
    def test_outputs_are_whole_though_workers_die_while_writing_them(self) -> None:
        with (
            tempfile.TemporaryDirectory() as name,
            local_cluster("--server-count=1", "--workers=3", "--slots=1", "--lease=5s") as cluster,
            cluster.client() as client,
        ):
            folder = Path(name)
            (folder / "Snakefile").write_text(SNAKEFILE)
            command = ["snakemake", "--quiet", f"--profile={SQUALL.parent}/clients/snakemake"]
            env = os.environ | {"SQUALL_CLUSTER": str(cluster.folder), "PYTHONPATH": ""}
            flow = subprocess.Popen(command, cwd=folder, env=env)
            self.addCleanup(flow.kill)
            while len(list(folder.glob("out/*"))) < 3:
                self.assertIsNone(flow.poll())
                time.sleep(0.1)
            workers = json.loads((cluster.folder / "cluster.json").read_bytes())["workers"]
            os.kill(workers[0]["pid"], signal.SIGKILL)
            os.kill(workers[1]["pid"], signal.SIGTERM)
            jobs = Selection(queue="flow")
            while client.status(jobs).running > 1:
                time.sleep(0.1)
            (folder / "go").touch()

            self.assertEqual(0, flow.wait(300))
            self.assertEqual(["part\ndone\n"] * 3, [it.read_text() for it in folder.glob("out/*")])
            outcomes = [job.result.outcome for job in client.results(jobs) if job.result]
            self.assertGreaterEqual(outcomes.count("interrupted"), 2)
