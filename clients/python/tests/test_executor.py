"""Python calls as jobs, on a real cluster."""

import concurrent.futures
import os
import pickle
import random
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path

from clusters import Cluster, local_cluster
from squall import Executor, JobError, Selection

SCRIPT = """
import squall
from parts import sizes

class TooWide(Exception):
    pass

def check(width):
    if width > sizes.WIDEST:
        raise TooWide(width)
    return sizes.Bus(width)

if GUARD:
    with squall.Executor() as pool:
        narrow, wide = pool.submit(check, 8), pool.submit(check, width=99)
    print(narrow.result() == sizes.Bus(8), type(wide.exception()) is TooWide)
"""
SIZES = "import collections\nWIDEST = 64\nBus = collections.namedtuple('Bus', 'width')"


class ExecutorTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        started = local_cluster("--server-count=1", "--workers=1", "--slots=4")
        cls.cluster = started.__enter__()
        cls.addClassCleanup(started.__exit__, None, None, None)

    def setUp(self) -> None:
        self.client = self.cluster.client()
        self.addCleanup(self.client.close)
        self.jobs = Selection(queue=self.id())
        self.pool = Executor(client=self.client, python=sys.executable, queue=self.id())
        self.addCleanup(self.pool.shutdown, cancel_futures=True)

    def test_map_keeps_its_order_and_a_chunk_is_one_job(self) -> None:
        self.assertEqual([1, 2, 4], list(self.pool.map(pow, [2] * 3, range(3))))
        self.assertEqual(list(range(99)), list(self.pool.map(abs, range(99), chunksize=50)))
        self.assertEqual(5, self.client.status(self.jobs).succeeded)

    def test_values_of_any_size_go_there_and_back(self) -> None:
        sizes = (0, 11_980, 12_001, 49_000, 49_153, 5 << 20)
        values = [random.Random(size).randbytes(size) for size in sizes]
        with tempfile.TemporaryDirectory() as cwd, Executor(client=self.client, cwd=cwd) as shared:
            for pool in (self.pool, shared):
                self.assertTrue(values == list(pool.map(bytes, values)))

    def test_a_call_raises_its_own_exception_and_fails_its_job(self) -> None:
        with self.assertRaisesRegex(ValueError, "invalid literal") as caught:
            self.pool.submit(int, "x").result()
        self.assertIn("Traceback", str(caught.exception.__cause__))
        large = self.pool.submit(exec, "raise KeyError('k' * 99_999)").exception()
        self.assertEqual(repr(KeyError("k" * 99_999)), repr(large))
        self.assertEqual(2, self.client.status(self.jobs).failed)

    def test_a_call_that_gives_no_answer_is_an_error(self) -> None:
        self.assertIsInstance(self.pool.submit(os._exit, 0).exception(), JobError)
        self.assertIsInstance(self.pool.submit(sys.exit, 0).exception(), SystemExit)
        self.assertIsInstance(self.pool.submit(threading.Lock).exception(), TypeError)
        unnamed = self.pool.submit(lambda: 1).exception()
        self.assertIsInstance(unnamed, (pickle.PicklingError, AttributeError))

    def test_cancelling_a_future_cancels_its_job(self) -> None:
        endless = self.pool.submit(time.sleep, 999)
        self.pool.submit(abs, 1).result()
        self.assertTrue(endless.cancel())
        self.assertEqual({endless}, concurrent.futures.wait([endless]).done)
        self.pool.shutdown()
        self.assertEqual(1, self.client.status(self.jobs).cancelled)
        self.assertRaises(RuntimeError, self.pool.submit, abs, 1)

    def test_a_script_is_shipped_with_its_modules(self) -> None:
        done = self.run_script('__name__ == "__main__"')
        self.assertEqual("True True\n", done.stdout, done.stderr)

    def test_a_script_with_no_guard_does_not_submit_itself_for_ever(self) -> None:
        self.assertIn("Each job imports the script", self.run_script("True").stderr)

    def run_script(self, guard: str) -> subprocess.CompletedProcess[str]:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "parts").mkdir()
            Path(folder, "parts", "sizes.py").write_text(SIZES)
            Path(folder, "my-script.py").write_text(SCRIPT.replace("GUARD", guard))
            command = [sys.executable, f"{folder}/my-script.py"]
            env = os.environ | {"SQUALL_CLUSTER": str(self.cluster.folder)}
            return subprocess.run(command, env=env, capture_output=True, text=True, check=False)
