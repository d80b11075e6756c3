"""Python calls as jobs, on a real cluster."""

import concurrent.futures
import os
import pickle
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

from clusters import Cluster, local_cluster
from known_issues import known_issue
from squall import Executor, JobError, Page, Selection, UnavailableError, executor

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

GATE = """
import os, subprocess, sys, squall

BUILD = sys.argv[1:]

def seen():
    hidden = os.environ.get("SQUALL_CLUSTER"), os.environ["TMPDIR"] == "/of-this-desk"
    return *BUILD, subprocess.getoutput("printenv FW; printenv BOARD").split(), *hidden

if __name__ == "__main__":
    os.environ["TMPDIR"] = "/of-this-desk"
    with squall.Executor(ENV) as pool:
        print(*pool.submit(seen).result())
        os.environ["FW"] = "newer"
        print(*pool.submit(seen).result())
"""

EDITED = """
import importlib, pathlib, random, sys, squall
sys.dont_write_bytecode = True

if __name__ == "__main__":
    draw, folder, modules, answers = random.Random(7), pathlib.Path(sys.path[0]), {}, []
    with squall.Executor() as pool:
        for step in range(40):
            name = draw.choice(["a", "b", "c", "d", "e", "f"])
            (folder / f"{name}.py").write_text(f"def version(): return {step}")
            importlib.invalidate_caches()
            if name not in modules:
                modules[name] = importlib.import_module(name)
            elif draw.random() < 0.3:
                importlib.reload(modules[name])
            function = draw.choice(list(modules.values())).version
            answers.append((function(), pool.submit(function)))
    print([(here, there.result()) for here, there in answers if here != there.result()])
"""

CHECKOUTS = """
import importlib, pathlib, sys, squall
sys.dont_write_bytecode = True

if __name__ == "__main__":
    folder = pathlib.Path(sys.path[0], "product")
    folder.mkdir()
    (folder / "__init__.py").write_text("def test(): from .checks import RESULT; return RESULT")
    for result in ("stable", "candidate"):
        (folder / "checks.py").write_text(f"RESULT = {result!r}")
        importlib.invalidate_caches()
        import product
        with squall.Executor() as pool:
            (folder / "checks.py").write_text("RESULT = 'later'")
            print(pool.submit(product.test).result())
"""

UNAWAITED = """
import os, pathlib, sys, squall

def store(path, data):
    path.write_bytes(data)

if __name__ == "__main__":
    pool = squall.Executor(python=sys.executable)
    for size in (10, 100_000, 11, 100_001):
        pool.submit(store, pathlib.Path(sys.argv[1], str(size)), os.urandom(size))
    pool.submit(int, "unread")
    pool.shutdown(wait=False)
"""

INTERRUPTED = """
import os, signal, sys, threading, time, squall

if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.default_int_handler)
    pool = squall.Executor(queue=sys.argv[1])
    pool.submit(time.sleep, 999), pool.submit(time.sleep, 999)
    pool.submit(abs, 1).result()
    try:
        threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
        pool.shutdown()
    except KeyboardInterrupt:
        if sys.argv[1].endswith("uncaught"):
            raise
        pool.shutdown(cancel_futures=True)
        os._exit(0)
"""

FORKING = """
import os, sys, squall

def passes():
    if os.fork() == 0:
        sys.exit(7)
    return os.waitstatus_to_exitcode(os.wait()[1]), os.path.exists(os.environ["SQUALL_RESULT"])

if __name__ == "__main__":
    with squall.Executor() as pool:
        answer = pool.submit(passes)
        if os.fork() == 0:
            sys.exit()
        os.wait()
    print(answer.result())
"""

SUITE = """
import squall, unittest

class Boot(unittest.TestCase):
    def test_cold(self):
        self.fail()

def failures():
    return len(unittest.main(exit=False).result.failures)

if __name__ == "__main__":
    with squall.Executor() as pool:
        print(pool.submit(failures).result())
"""

EDITED_EARLIER = """
import importlib, pathlib
from parts import sizes
import squall

def versions():
    import later
    return sizes.WIDEST, later.VERSION

if __name__ == "__main__":
    file = pathlib.Path(__file__).with_name("later.py")
    file.write_text("VERSION = 1")
    importlib.invalidate_caches()
    import later
    file.write_text("VERSION = 2")
    pathlib.Path(sizes.__file__).write_text("WIDEST = 0")
    with squall.Executor() as pool:
        print(pool.submit(versions).result())
"""

INTERRUPTED_AT_ITS_END = """
import os, signal, threading, time, squall

if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with squall.Executor(queue="at-its-end") as pool:
            pool.submit(time.sleep, 999)
            pool.submit(abs, 1).result()
            threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
    except KeyboardInterrupt:
        os._exit(0)
"""

LOADED_BY_PATH = """
import importlib.util, pathlib, sys, squall
sys.dont_write_bytecode = True

if __name__ == "__main__":
    file = pathlib.Path(__file__).with_name("suite.py")
    file.write_text("def version(): return 1")
    importlib.invalidate_caches()
    importlib.util.find_spec("suite")
    file.write_text("def version(): return 2")
    spec = importlib.util.spec_from_file_location("suite", file)
    sys.modules["suite"] = suite = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(suite)
    file.write_text("def version(): return 3")
    with squall.Executor() as pool:
        print(pool.submit(suite.version).result())
"""

INTERRUPTED_IN_AN_OUTAGE = """
import os, signal, threading, time, squall

class CutOff(squall.Client):
    def cancel(self, jobs):
        os.kill(os.getpid(), signal.SIGINT)
        threading.Event().wait()

if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with squall.Executor(client=CutOff(), queue="cut-off") as pool:
        pool.submit(time.sleep, 999)
        pool.submit(abs, 1).result()
        signal.alarm(60)
        raise KeyboardInterrupt
"""

SEARCHES = """
import os, pathlib, shutil, squall

def call():
    import colorsys
    return colorsys.ONE_THIRD, "old-sdk" in shutil.which("sync")

if __name__ == "__main__":
    sdk = pathlib.Path(__file__).with_name("old-sdk")
    sdk.mkdir()
    (sdk / "sync").touch(0o755)
    (sdk / "colorsys.py").write_text("ONE_THIRD = 'own'")
    os.environ["PATH"] += f":{sdk}"
    os.environ["PYTHONPATH"] += f":{sdk}"
    with squall.Executor() as pool:
        print(*pool.submit(call).result())
"""

STARTS_SCRIPTS = """
import os, pathlib, subprocess, sys, squall

def write(path, text):
    pathlib.Path(path).parent.mkdir(exist_ok=True)
    pathlib.Path(path).write_text(text)
    os.chmod(path, 0o755)

def show(*command, **options):
    future = pool.submit(subprocess.call, command, **options)
    print(str(future.exception() or future.result()).split()[0])

if __name__ == "__main__":
    os.chdir(os.path.dirname(__file__))
    write("candidate/colorsys.py", "raise SystemExit(3)")
    write("candidate/sync", "#!/bin/sh\\nexit 4")
    write("suite.sh", "#!/bin/sh\\npython3 -c 'import colorsys'")
    write("board.sh", sys.argv[1])
    for name in "PYTHONPATH", "PATH":
        os.environ[name] = f"candidate:{os.environ[name]}"
    with squall.Executor(cwd=os.getcwd()) as pool:
        show("./suite.sh")
        show("sync")
        show("./board.sh")
        show("./board.sh", env={})
"""

READS_DATA = """
import pathlib, random, subprocess, sys, squall

HERE = pathlib.Path(__file__).parent
sys.path.insert(0, str(HERE))

def seen():
    import suite
    folder = pathlib.Path(suite.__file__).parent
    vectors = [it.read_text() for it in folder.glob("vectors/c\\udcf6ld-é.*")]
    beside = [it.name for it in HERE.glob("*.csv")]
    return vectors, beside, subprocess.call(folder / "tool"), (folder / ".env").exists()

if __name__ == "__main__":
    (HERE / "suite/vectors").mkdir(parents=True)
    for name in "suite/__init__.py", "suite/.env", "boards.csv":
        (HERE / name).touch()
    (HERE / "suite/vectors/c\\udcf6ld-é.json").write_text("broken")
    (HERE / "suite/vectors/loop").symlink_to("..")
    (HERE / "suite/tool").write_text("#!/bin/sh\\nexit 4")
    (HERE / "suite/tool").chmod(0o755)
    (HERE / "suite/image.bin").write_bytes(random.Random(1).randbytes(int(sys.argv[1])))
    import suite
    with squall.Executor() as pool:
        print(pool.submit(seen).result())
"""

LICENCE = "lic-7f3a9c1e55d2\n"


class ExecutorTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        started = local_cluster("--server-count=1", "--workers=1", "--slots=4")
        cls.cluster = started.__enter__()
        cls.addClassCleanup(started.__exit__, None, None, None)
        chosen = mock.patch.dict(os.environ, SBATCH_EXPORT="NONE")
        chosen.start()
        cls.addClassCleanup(chosen.stop)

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

    def test_a_cancel_outlasts_an_outage(self) -> None:
        client = mock.Mock(wraps=self.client)
        client.cancel.side_effect = [UnavailableError("No answer."), mock.DEFAULT]
        with self.assertLogs("squall"), Executor(client=client, queue=self.id()) as pool:
            endless = pool.submit(time.sleep, 999)
            pool.submit(abs, 1).result()
            endless.cancel()
        self.assertEqual(1, self.client.status(self.jobs).cancelled)

    def test_a_script_is_shipped_with_its_modules(self) -> None:
        done = self.run_script(SCRIPT.replace("GUARD", '__name__ == "__main__"'))
        self.assertEqual("True True\n", done.stdout, done.stderr)

    def test_a_script_with_no_guard_does_not_submit_itself_for_ever(self) -> None:
        done = self.run_script(SCRIPT.replace("GUARD", "True"))
        self.assertIn("Each job imports the script", done.stderr)

    def test_no_call_is_made_until_the_user_has_chosen_its_variables(self) -> None:
        done = self.run_script(GATE.replace("ENV", ""), SBATCH_EXPORT="", FW="new")
        self.assertEqual("", done.stdout)
        self.assertRegex(done.stderr, "(?s)export SBATCH_EXPORT=ALL.*env=os.environ.* FW ")

    def test_a_call_has_the_scripts_arguments_and_the_chosen_variables(self) -> None:
        for env, export, first, second in (
            ("", "ALL", ["new", "b2"], ["newer", "b2"]),
            ("", "BOARD", ["b2"], ["b2"]),
            ("env=os.environ", "NONE", ["new", "b2"], ["newer", "b2"]),
            ("env={**os.environ, 'BOARD': 'b3'}", "", ["new", "b3"], ["new", "b3"]),
            ("env=os.environ.copy()", "", ["new", "b2"], ["new", "b2"]),
            ("env={k: v for k, v in os.environ.items() if k != 'BOARD'}", "", ["new"], ["new"]),
            ("env={'BOARD': 'b3'}", "ALL", ["b3"], ["b3"]),
        ):
            script = GATE.replace("ENV", env)
            done = self.run_script(script, "4.2", SBATCH_EXPORT=export, FW="new", BOARD="b2")
            expected = [f"4.2 {it} None False" for it in (first, second)]
            self.assertEqual(expected, done.stdout.splitlines(), done.stderr)
            self.assertEqual("new" in first, "can read them" in done.stderr)

    def test_a_call_gets_the_whole_of_each_search_path_and_then_the_workers(self) -> None:
        ours = str(Path(executor.__file__).parents[1])
        paths = {
            "PATH": "/not/built/yet:/bin:/usr/bin:/candidate",
            "CLASSPATH": f"/lib/*:{ours}",
            "LD_LIBRARY_PATH": "$ORIGIN/../lib",
        }
        with (
            mock.patch.dict(os.environ, paths),
            Executor(client=self.client, python=sys.executable, env={}) as pool,
        ):
            for name, path in paths.items():
                found = pool.submit(os.getenv, name).result()
                self.assertTrue(f"{found}:".startswith(f"{path}:"), found)

    def test_a_call_runs_the_code_that_the_program_would_run_whatever_is_on_disk(self) -> None:
        done = self.run_script(EDITED)
        self.assertEqual("[]\n", done.stdout, done.stderr)

    def test_each_executor_ships_the_rest_of_a_package_as_it_finds_it(self) -> None:
        done = self.run_script(CHECKOUTS)
        self.assertEqual("stable\ncandidate\n", done.stdout, done.stderr)

    def test_a_call_finds_the_files_beside_its_code(self) -> None:
        done = self.run_script(READS_DATA, "10")
        self.assertEqual("(['broken'], ['boards.csv'], 4, False)\n", done.stdout, done.stderr)

    @known_issue("beside the package")
    def test_a_call_finds_the_files_beside_its_package(self) -> None:
        done = self.run_script(READS_DATA.replace("HERE.glob", "folder.parent.glob"), "10")
        self.assertEqual(0, done.returncode, done.stderr)
        self.assertIn("boards.csv", done.stdout, "it is beside the package")

    def test_a_package_with_too_much_data_is_refused_by_its_largest_files(self) -> None:
        done = self.run_script(READS_DATA, "2000000")
        self.assertIn("The largest are suite/image.bin,", done.stderr)

    def test_calls_that_are_unsent_at_the_programs_end_still_run(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            done = self.run_script(UNAWAITED, folder)
            self.assertEqual(4, len(os.listdir(folder)), done.stderr)
        self.assertIn("'unread'", done.stderr)

    def test_ctrl_c_leaves_no_job_running(self) -> None:
        for queue, code in (("handled", 0), ("uncaught", -signal.SIGINT)):
            done = self.run_script(INTERRUPTED, queue)
            self.assertEqual(code, done.returncode, done.stderr)
            self.assertEqual(2, self.client.status(Selection(queue=queue)).cancelled)

    def test_ctrl_c_cancels_the_calls_that_the_end_of_a_block_waits_for(self) -> None:
        done = self.run_script(INTERRUPTED_AT_ITS_END)
        self.assertEqual(
            1, self.client.status(Selection(queue="at-its-end")).cancelled, done.stderr
        )

    def test_a_call_finds_its_scripts_tests_in_main(self) -> None:
        done = self.run_script(SUITE)
        self.assertEqual("1\n", done.stdout, done.stderr)

    def test_so_does_a_call_that_lies_in_another_module(self) -> None:
        count = "len(__import__('unittest').main(exit=False).result.failures)"
        done = self.run_script(SUITE.replace("submit(failures)", f"submit(eval, {count!r})"))
        self.assertEqual("1\n", done.stdout, done.stderr)

    def test_a_module_that_is_loaded_by_its_path_is_shipped_as_it_was_then(self) -> None:
        done = self.run_script(LOADED_BY_PATH)
        self.assertEqual("2\n", done.stdout, done.stderr)

    def test_a_second_ctrl_c_ends_the_program_in_an_outage(self) -> None:
        self.addCleanup(self.client.cancel, Selection(queue="cut-off"))
        done = self.run_script(INTERRUPTED_IN_AN_OUTAGE)
        self.assertEqual(-signal.SIGINT, done.returncode, done.stderr)
        self.assertIn("squall cancel --queue cut-off --where executor=", done.stderr)

    def test_a_calls_processes_test_what_the_programs_would(self) -> None:
        script = "#!/bin/sh\nexit ${BOARD:-0}"
        done = self.run_script(STARTS_SCRIPTS, script, BOARD="5", SBATCH_EXPORT="ALL")
        self.assertEqual(["3", "4", "5", "0"], done.stdout.split(), done.stderr)

    def test_a_call_finds_the_modules_and_tools_that_its_program_would(self) -> None:
        done = self.run_script(SEARCHES)
        self.assertEqual("own False\n", done.stdout, done.stderr)

    def test_a_script_may_be_a_module_of_a_package_with_no_init_file(self) -> None:
        done = self.run_script(SUITE, as_module=True)
        self.assertEqual("1\n", done.stdout, done.stderr)

    def test_a_module_is_shipped_as_imported_though_it_changed_before_any_executor(self) -> None:
        done = self.run_script(EDITED_EARLIER)
        self.assertEqual("(64, 1)\n", done.stdout, done.stderr)

    def test_no_answer_holds_a_secret(self) -> None:
        fails = "raise OSError(['false', __import__('os').environ['LICENCE'].strip()])"
        with (
            self.cluster.worker("--secret=LICENCE", "--label=licensed=yes", LICENCE=LICENCE),
            Executor(client=self.client, secrets=["LICENCE"], require={"licensed": "yes"}) as pool,
        ):
            self.assertIn("['false', '***']", str(pool.submit(exec, fails).exception()))
            with self.assertRaisesRegex(ValueError, "holds the secret LICENCE"):
                pool.submit(os.getenvb, b"LICENCE").result()
            pops = fails.replace("['LICENCE']", ".pop('LICENCE')")
            self.assertNotIn(LICENCE.strip(), str(pool.submit(exec, pops).exception()))
            self.assertEqual(1, pool.submit(abs, -1).result())

    def test_a_forked_child_gives_no_answer_and_awaits_none(self) -> None:
        done = self.run_script(FORKING)
        self.assertEqual("(7, False)\n", done.stdout, done.stderr)

    def test_a_callback_that_exits_or_shuts_down_strands_no_future(self) -> None:
        with tempfile.TemporaryDirectory() as folder, self.assertLogs("squall"):
            gated = self.pool.submit(os.system, f"until [ -e {folder}/go ]; do sleep 0.1; done")
            gated.add_done_callback(lambda _: self.pool.shutdown())
            gated.add_done_callback(lambda _: sys.exit(1))
            last = self.pool.submit(os.system, f"until [ -e {folder}/on ]; do sleep 0.1; done")
            Path(folder, "go").touch()
            gated.result(120)
            Path(folder, "on").touch()
            self.assertEqual(0, last.result(120))

    def test_a_future_whose_job_was_deleted_unread_ends(self) -> None:
        def follow(*args: Any, **kwargs: Any) -> Any:
            return (Page([], page.cursor) for page in self.client.follow(*args, **kwargs))

        def delete_then_count(jobs: Selection) -> Any:
            self.client.wait(jobs)
            request = {"verb": "VERB_DELETE", "selector": self.jobs.to_json(), "olderThanMs": 0}
            self.client.call("/v1/actions", request)
            return self.client.status(jobs)

        client = mock.Mock(wraps=self.client, follow=follow, status=delete_then_count)
        with mock.patch.object(executor, "_RECOUNT_S", 0):
            pool = Executor(client=client, queue=self.id())
            self.addCleanup(pool.shutdown, cancel_futures=True)
            self.assertRegex(str(pool.submit(abs, 1).exception(120)), "was deleted")

    def test_a_call_runs_once_and_is_answered_though_replies_and_the_store_are_lost(self) -> None:
        def failing_first(method: Any) -> Any:
            def call(*args: Any, **kwargs: Any) -> Any:
                answer = method(*args, **kwargs)
                if spy.call_count == 1:
                    raise UnavailableError("No answer.")
                return answer

            return (spy := mock.Mock(side_effect=call))

        client = mock.Mock(wraps=self.client)
        client.submit_all = failing_first(self.client.submit_all)
        client.fetch = failing_first(self.client.fetch)
        with mock.patch.object(executor, "_RECOUNT_S", 0), self.assertLogs("squall"):
            pool = Executor(client=client, queue=self.id())
            self.addCleanup(pool.shutdown, cancel_futures=True)
            self.assertEqual(bytes(99_999), pool.submit(bytes, bytes(99_999)).result(120))
        self.assertEqual(1, self.client.status(self.jobs).total)

    def run_script(
        self, text: str, *args: str, as_module: bool = False, **env: str
    ) -> subprocess.CompletedProcess[str]:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "parts").mkdir()
            Path(folder, "parts", "sizes.py").write_text(SIZES)
            script = Path(folder, "parts/run.py" if as_module else "my-script.py")
            script.write_text(text)
            command = [sys.executable, "-mparts.run" if as_module else str(script), *args]
            env = os.environ | {"SQUALL_CLUSTER": str(self.cluster.folder)} | env
            return subprocess.run(
                command,
                cwd=folder if as_module else None,
                env=env,
                capture_output=True,
                text=True,
                check=False,
                timeout=300,
            )
