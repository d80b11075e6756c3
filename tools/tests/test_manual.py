"""The manual's examples, taken from its pages and run against a real cluster.

Those of first-campaign.md are run by CampaignTest, in the cli module.
"""

import contextlib
import gzip
import http.server
import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import threading
import unittest
from pathlib import Path

from driver.processes import PROJECT, SQUALL

from clusters import Cluster, local_cluster
from squall import File, JobSpec, Selection, State


def examples(page: str, heading: str = "", language: str = "sh") -> str:
    """The code blocks of a page, or of the part between one heading and the next."""
    text = (PROJECT / "docs" / page).read_text()
    if heading:
        text = re.split(r"\n##+ ", text.split(f"# {heading}\n")[1])[0]
    blocks = re.findall(rf"^```{language}\n(.*?)^```$", text, re.DOTALL | re.MULTILINE)
    assert blocks, f"{page} has no examples under {heading!r}"
    return "\n".join(blocks)


class InAFolder(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.folder)

    def shell(self, *parts: str, **variables: str) -> str:
        """Runs the parts as one script, in which every command must succeed."""
        path = f"{SQUALL.parent}{os.pathsep}{os.environ['PATH']}"
        done = subprocess.run(
            ["bash", "-eu", "-o", "pipefail", "-c", "\n".join(parts)],
            cwd=self.folder,
            env={**os.environ, "PATH": path, **variables},
            capture_output=True,
            text=True,
            timeout=300,
            check=False,
        )
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout


class PagesTest(InAFolder):
    cluster: Cluster
    address: dict[str, str]

    @classmethod
    def setUpClass(cls) -> None:
        stack = contextlib.ExitStack()
        cls.addClassCleanup(stack.close)
        cls.cluster = stack.enter_context(local_cluster("--server-count=1", "--workers=1"))
        cls.address = {"SQUALL_SERVERS": cls.cluster.urls[0], "SQUALL_TOKEN": cls.cluster.token}

    def test_running_a_campaign(self) -> None:
        (self.folder / "cases.csv").write_text(
            "test,seed,suite,firmware\nuart,1,boot,4.1\nuart,1,boot,4.2\nsoak,2,slow,4.2\n"
        )
        self.shell(
            "printf '#!/bin/sh\\n' > run.sh && chmod +x run.sh",
            examples("campaigns.md", "Submit"),
            examples("campaigns.md", "Act"),
            "squall release $sweep; squall fleet brake off",
            examples("campaigns.md", "The verdict"),
            examples("campaigns.md", "Keep the record"),
            **self.address,
        )

        with gzip.open(self.folder / "release-42.jsonl.gz") as export:
            kinds = {kind for line in export for kind in json.loads(line)}
        self.assertEqual(kinds, {"export", "sweep", "files", "job", "action", "end"})

    def test_skips_waivers_and_a_pipeline(self) -> None:
        (self.folder / "tests.csv").write_text("test\nboot\nusb\nflaky\n")
        for step in ("build", "test", "post", "report"):
            flaky = '[ "$1" != flaky ] || ! mkdir failed-once' if step == "test" else "true"
            script = self.folder / f"{step}.sh"
            script.write_text(f'#!/bin/sh\n[ "$0 $1" != "./test.sh usb" ] && {{ {flaky}; }}\n')
            script.chmod(0o755)
        pipeline, _, mending = examples("campaigns.md", "Pipelines").partition("\n\n")
        self.shell(
            'squall() { command squall "$1" $([ "$1" != submit ] || echo "--cwd=$PWD") "${@:2}"; }',
            pipeline,
            "if squall wait $report; then exit 1; fi",
            mending,
            "squall wait $report",
            examples("campaigns.md", "Skips and waivers"),
            "squall wait $sweep",
            **self.address,
        )

    def test_a_release_gate_passes_only_once_its_failures_are_dealt_with(self) -> None:
        (self.folder / "tests.csv").write_text("test\nboot\nusb\nflaky\n")
        (self.folder / "firmware.bin").write_text("4.1")
        script = self.folder / "run.sh"
        flaky = f'[ "$1" != flaky ] || ! mkdir {self.folder}/failed-once'
        script.write_text(f'#!/bin/sh\ngrep -q 4.1 fw && [ "$1" != usb ] && {{ {flaky}; }}\n')
        script.chmod(0o755)
        (self.folder / "step.sh").write_text(examples("release-gate.md", "The step"))

        printed = self.shell(
            "token=$(squall token create release-ci --role user --queue-prefix release)",
            'step() { SQUALL_TOKEN=$token BUILD=7 sh step.sh >log 2>&1; echo "step $?"; }',
            "step || true",
            "sweep=$(squall list --queue release --json | jq -r '.sweeps[0].id')",
            examples("release-gate.md", "When tests fail"),
            "step || true",
            "echo 4.2 > firmware.bin; step || true",
            **self.address,
        )

        self.assertEqual(re.findall(r"^step (\d+)", printed, re.MULTILINE), ["1", "0", "2"])
        self.assertIn("Known bug 4711", (self.folder / "report.xml").read_text())

    def test_a_build_its_tests_and_their_merge(self) -> None:
        (self.folder / "rtl").mkdir()
        (self.folder / "rtl/build.sh").write_text(
            "mkdir obj; echo 'echo $1 > coverage.dat' > obj/sim; chmod +x obj/sim"
        )
        recipe = examples("files.md").split("\n\n")[:2]
        self.shell(*recipe, "squall wait $merge; squall fetch $merge --out .", **self.address)

        self.assertEqual(len(set((self.folder / "all.dat").read_text().split())), 20)

    def test_a_first_sweep_from_python(self) -> None:
        (self.folder / "first.py").write_text(
            examples("python-client.md", "A first sweep", "python")
        )
        printed = self.shell('"$PYTHON" first.py', PYTHON=sys.executable, **self.address)

        self.assertEqual(printed.count("succeeded"), 100)

    def test_the_checkpoint_loop_resumes_where_it_failed(self) -> None:
        simulate = b'#!/bin/sh\necho "$2"; [ "$2 $SQUALL_EPOCH" != "995 1" ]'
        job = JobSpec(["sh", "-c", examples("jobs.md", "Checkpoints")], retries=1)
        with self.cluster.client() as client:
            job_id = client.submit(job, files=[File("simulate", simulate, executable=True)])
            self.assertTrue(client.wait(job_id, timeout_s=120).all_succeeded)
            self.assertEqual(client.logs(job_id).split(), ["995", "996", "997", "998", "999"])

    def test_a_saved_folder_comes_back(self) -> None:
        resume, save = examples("jobs.md", "A folder").splitlines()
        work = "cat state/note && exit; mkdir state; echo kept > state/note"
        job = JobSpec(["sh", "-c", "\n".join([resume, work, save, "exit 1"])], retries=1)
        with self.cluster.client() as client:
            job_id = client.submit(job)
            self.assertTrue(client.wait(job_id, timeout_s=120).all_succeeded)
            self.assertEqual(client.logs(job_id), "kept\n")


class LinksTest(unittest.TestCase):
    def test_each_link_leads_to_a_file_and_to_a_heading_there(self) -> None:
        broken = []
        for page in [*PROJECT.glob("*.md"), *PROJECT.glob("[a-z]*/*.md")]:
            prose = re.sub(r"`[^`\n]*`", "", page.read_text())
            for path, anchor in re.findall(r"\]\((?!https?:)([^\s#)]*)#?([^\s)]*)", prose):
                target = page.parent / path if path else page
                if not target.exists() or (anchor and anchor not in self.anchors(target)):
                    broken.append(f"{page.relative_to(PROJECT)}: {path}#{anchor}")
        self.assertEqual(broken, [], "\n".join(broken))

    def anchors(self, page: Path) -> set[str]:
        headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
        return {re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in headings}


class AdviceTest(unittest.TestCase):
    def test_no_page_tells_a_browser_to_trust_an_authority_that_can_sign_for_any_site(self) -> None:
        for page in (PROJECT / "docs").glob("*.md"):
            for sentence in re.split(r"\.\W*\s", page.read_text()):
                if "browser" in sentence and "ca.pem" in sentence:
                    self.assertIn("Do not", sentence, page.name)


@unittest.skipUnless(shutil.which("curl"), "needs curl")
class SetupRecipeTest(InAFolder):
    def run_recipe(self, sent: bytes, length: int) -> int:
        class Store(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n" % length + sent)

        [recipe] = re.findall(r"--setup '(curl.*)'", (PROJECT / "docs/jobs.md").read_text())
        with http.server.HTTPServer(("127.0.0.1", 0), Store) as store:
            threading.Thread(target=store.handle_request, daemon=True).start()
            recipe = re.sub(r"https://\S+", f"http://127.0.0.1:{store.server_port}/", recipe)
            return subprocess.call(["sh", "-c", recipe], cwd=self.folder, stderr=subprocess.DEVNULL)

    def test_it_fails_if_the_download_is_cut_short(self) -> None:
        first, second = (tarfile.TarInfo(name).tobuf() for name in ("first", "second"))
        archive = first + second + bytes(1024)
        self.assertNotEqual(self.run_recipe(first, len(archive)), 0)
        self.assertEqual(self.run_recipe(archive, len(archive)), 0)
        self.assertEqual({path.name for path in self.folder.iterdir()}, {"first", "second"})


@unittest.skipUnless(shutil.which("jq") and shutil.which("curl"), "needs jq and curl")
class HttpApiTest(InAFolder):
    def test_curl_submits_steers_and_works(self) -> None:
        with local_cluster("--server-count=1", "--workers=0") as cluster:
            printed = self.shell(
                examples("api.md"), SERVER=cluster.urls[0], SQUALL_TOKEN=cluster.token
            )
            with cluster.client() as client:
                states = [job.state for job in client.results(Selection())]

        self.assertNotIn('"code"', printed)
        self.assertEqual((states.count(State.SUCCEEDED), states.count(State.CANCELLED)), (1, 3))
