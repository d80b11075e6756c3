"""The user's commands: what they print, and their exit codes."""

import csv
import io
import json
from xml.etree import ElementTree

from audit.api import FINAL, state_of
from audit.clusters.base import squall
from audit.conformance.command_case import CommandCase

NOWHERE = ("--require", "zone=nowhere")


class CommandsTest(CommandCase):
    options = ("--workers", "2", "--slots", "4")

    def test_exit_codes(self) -> None:
        self.squall("submit", "--wait", "--", "true")
        self.squall("submit", "--wait", "--", "false", code=1)
        self.squall("submit", "--wait", "--", "/no/such/program", code=1)
        waiting = self.submit(*NOWHERE, "--", "true")
        self.squall("wait", waiting, "--timeout", "1s", code=4)
        self.assertIn("zone", self.squall("explain", waiting))
        self.squall("cancel", waiting)
        self.squall("wait", waiting, code=1)
        self.squall("status", waiting, "--token", "wrong", code=3)
        self.squall("submit", "--token", self.cluster.layout["workerToken"], "--", "true", code=3)
        closed_port = f"http://127.0.0.1:{self.cluster.port + 18}"
        self.squall("status", waiting, "--servers", closed_port, code=3)

    def test_bad_usage_exits_with_2_names_the_cause_and_saves_nothing(self) -> None:
        self.submit("--key", "taken", *NOWHERE, "--", "true")
        before = self.expect(self.user.settle("/v1/query/count", {}))["total"]
        ragged = self.file("ragged.csv", b"a,b\n1,2\n3\n")
        options = [
            *(("--array", bad) for bad in ("5-1", "1-", "a", "1-10:0", "1-99999999999", "1,,2")),
            *(("--timeout", "90"), ("--memory", "lots"), ("--slots", "-1"), ("--retries", "-1")),
            *(("--retry-on", "x"), ("--require", "novalue"), ("--checkpoint-signal", "NOPE")),
            *(("--each", "/no/such.csv"), ("--each", ragged), ("--file", "/no/such")),
            *(("--after", "nope"), ("--key", "taken"), ("--priority", "high"), ("--slots", "0")),
            *(("--servers", "ftp://127.0.0.1"), ("--token-file", "/no/such")),
        ]
        commands: list[tuple[str, ...]] = [("submit", *option, "--", "false") for option in options]
        readers = ("status", "wait", "cancel", "results", "logs", "failures", "rerun", "explain")
        commands += [(name, "nope") for name in readers]
        commands += [("submit",), ("frobnicate",), ("results", "x", "--format", "pdf")]
        for command in commands:
            with self.subTest(command):
                done = self.cluster.squall(*command)
                self.assertEqual((2, ""), (done.returncode, done.stdout), done.stderr)
                self.assertRegex(done.stderr, r"\w+ \w+ \w+")
                self.assertNotRegex(done.stderr, r"Exception|\bat squall\.")
        self.assertEqual(before, self.expect(self.user.settle("/v1/query/count", {}))["total"])

    def test_arrays_are_inclusive(self) -> None:
        for text, indexes in (("1-3", [1, 2, 3]), ("0-4:2", [0, 2, 4]), ("9,1,5", [1, 5, 9])):
            sweep = self.submit("--array", text, "--", "echo", "{index}", "{other}", "{}")
            jobs = self.results(sweep)
            self.assertEqual(
                [(f"{sweep}:{n}", n) for n in indexes], [(j["id"], j["index"]) for j in jobs]
            )
            self.assertEqual([f"{n} {{other}} {{}}\n" for n in indexes], self.outputs(sweep))
        self.squall("status", f"{sweep}:2", code=2)

    def test_rows_come_from_files_as_spreadsheets_save_them(self) -> None:
        tricky = 'x, "y"\n$(z), {index}'
        files = {
            "bom.csv": 'name,n\r\n"x, ""y""\n$(z), {index}",007\r\n,\r\n\r\né,4.10\r\n'.encode(
                "utf-8-sig"
            ),
            "wide.tsv": 'name\tn\r\n"x, ""y""\n$(z), {index}"\t007\r\n\t\r\né\t4.10'.encode(
                "utf-16"
            ),
            "rows.jsonl": (
                json.dumps({"name": tricky, "n": "007"}) + '\n\n{"n": 4.10, "name": "é"}\n'
            ).encode(),
        }
        script = 'printf "%s|" "$#" "$1" "$SQUALL_PARAM_N" "$SQUALL_INDEX"'
        for name, content in files.items():
            with self.subTest(name):
                path = self.file(name, content)
                sweep = self.submit("--each", path, "--", "sh", "-c", script, "sh", "{name}")
                self.assertEqual([f"1|{tricky}|007|1|", "1|é|4.10|2|"], self.outputs(sweep))

    def test_a_value_whose_lines_look_like_rows_is_taken_only_as_is(self) -> None:
        path = self.file("ditto.csv", b'name,n\r\n"x, ""y""\n$(z) {index}",007\r\n')
        command = ("--", "printf", "%s", "{name}")
        self.squall("submit", "--each", path, *command, code=2)
        sweep = self.submit("--each", path, "--as-is", *command)
        self.assertEqual(['x, "y"\n$(z) {index}'], self.outputs(sweep))

    def test_arguments_reach_the_job_as_they_were_typed(self) -> None:
        words = ["@" + self.file("args", b"other"), "--help", "--", "", "é漢", "a b", "$HOME", "*"]
        job = self.submit("--", "printf", "%s|", *words)
        self.assertEqual(["|".join(words) + "|"], self.outputs(job))

    def test_a_key_makes_a_repeat_harmless(self) -> None:
        for shape in ((), ("--array", "1-5000"), ("--each", self.file("r.csv", b"a\n1\n"))):
            command = ("--key", f"key{len(str(shape))}", *shape, *NOWHERE, "--", "true")
            self.assertEqual(self.submit(*command), self.submit(*command))

    def test_a_sweep_of_millions_is_counted_and_cancelled(self) -> None:
        sweep = self.submit("--array", "1-3000000", *NOWHERE, "--", "true")
        self.assertEqual(3_000_000, self.status(sweep)["queued"])
        self.squall("cancel", f"{sweep}:7")
        self.assertEqual(1, self.status(sweep)["cancelled"])
        self.squall("cancel", sweep)
        counts = self.status(sweep)
        self.assertEqual(
            [0, 0, 0, 0, 3_000_000], [counts[s] for s in ("queued", "running", *FINAL)]
        )
        self.assertEqual("cancelled", state_of(self.status(f"{sweep}:2999999")))

    def test_failures_are_grouped_exported_and_rerun(self) -> None:
        script = r"""case {index} in 1) exit 0;; 2) echo disk; exit 3;; esac
            printf '=cmd()\033[31m<&]]>\001\377,"\n'; exit 4"""
        sweep = self.script(script, "--array", "1-5")
        self.assertEqual([0, 3, 4, 4, 4], [j["result"]["exitCode"] for j in self.results(sweep, 1)])
        groups = json.loads(self.squall("failures", sweep, "--json"))["groups"]
        self.assertEqual([3, 1], [group["count"] for group in groups])
        self.assertTrue(all(group["example"] for group in groups))
        rows = list(csv.reader(io.StringIO(self.squall("results", sweep, "--format", "csv"))))
        self.assertEqual(6, len(rows))
        self.assertEqual([], [cell for row in rows for cell in row if cell.startswith("=")])
        suite = ElementTree.fromstring(self.squall("results", sweep, "--format", "junit"))
        self.assertEqual(
            (5, 4), (len(suite.findall(".//testcase")), len(suite.findall(".//failure")))
        )
        self.assertEqual("disk\n", self.squall("logs", f"{sweep}:2"))
        self.assertNotIn("\x1b", self.squall("logs", f"{sweep}:3"))
        again = self.squall("rerun", sweep).strip()
        self.assertEqual([2, 3, 4, 5], [job["index"] for job in self.results(again, 1)])

    def test_every_reading_command_takes_json(self) -> None:
        sweep = self.submit("--array", "1-1", "--", "true")
        self.results(sweep)
        for command in (
            *((name, sweep) for name in ("status", "wait", "failures", "results", "list")),
            *((name, f"{sweep}:1") for name in ("status", "logs", "explain")),
            *(("list",), ("fleet",), ("queue",), ("cluster", "status"), ("token", "list")),
        ):
            with self.subTest(command):
                self.assertIsInstance(json.loads(self.squall(*command, "--json")), dict)

    def test_max_failures_cancels_the_rest(self) -> None:
        sweep = self.script("sleep 0.2; exit 1", "--array", "1-2000", "--max-failures", "3")
        self.squall("wait", sweep, "--timeout", "120s", code=1)
        counts = self.status(sweep)
        self.assertGreaterEqual(counts["failed"], 3)
        self.assertGreater(counts["cancelled"], 1800)

    def test_after_waits_for_success_and_cancels_on_failure(self) -> None:
        flag = self.scratch / "first"
        first = self.script(f"sleep 3; touch {flag}")
        self.results(self.script(f"test -e {flag}", "--after", first))
        (job,) = self.results(self.script("true", "--after", self.script("false")), code=1)
        self.assertEqual("cancelled", state_of(job))

    def test_options_find_the_cluster_without_variables(self) -> None:
        job = self.submit("--", "true")
        token = self.file("token", self.cluster.layout["token"].encode() + b"\n")
        servers = f"http://127.0.0.1:{self.cluster.port + 18},{self.cluster.urls[1]}"
        self.assertIn(
            job, squall("status", job, "--servers", servers, "--token-file", token).stdout
        )
