"""Mistakes that are caught before anything is sent, and what works with no cluster."""

import csv
import enum
import io
import os
import unittest
from typing import Any, cast
from unittest import mock

import squall
from clusters import free_ports
from squall import Client, JobSpec, Selection, _past_runs, _rows

JOB = JobSpec(["true"])


class WithoutClusterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.url = f"http://127.0.0.1:{free_ports()}"
        self.client = Client(self.url, "token", give_up_after_s=0.2)

    def test_giving_up_names_the_server_and_the_cause(self) -> None:
        with self.assertRaisesRegex(squall.UnavailableError, f"{self.url}: .*refused"):
            self.client.submit(JOB)

    def test_an_estimate_takes_a_lost_attempts_bound_and_not_its_dates(self) -> None:
        lost = {"outcome": "OUTCOME_LOST", "endedMs": "3600000", "leastRunMs": "8000"}
        resumed = {"startedMs": "3600000", "endedMs": "3600200"}
        past = _past_runs.PastRuns([{"index": 1, "result": {}, "attempts": [lost, resumed]}], [])
        self.assertEqual(past.estimate_ms({"index": 1}), 8200)

    def test_a_command_as_one_string_is_refused(self) -> None:
        with self.assertRaisesRegex(TypeError, r"\['echo', 'hi'\]"):
            JobSpec("echo hi")

    def test_exit_codes_as_one_string_are_refused(self) -> None:
        with self.assertRaisesRegex(TypeError, "skip_on"):
            JobSpec(["true"], skip_on="77")  # type: ignore[arg-type]
        with self.assertRaisesRegex(TypeError, "retry_on"):
            JobSpec(["true"], retry_on="75")  # type: ignore[arg-type]

    def test_a_value_with_two_spellings_never_reaches_a_filter_or_a_rerun(self) -> None:
        values: list[Any] = [True, False, None]
        for value in values:
            with self.assertRaisesRegex(TypeError, f"'{value}'"):
                self.client.cancel(Selection("s1", where_not={"a": [value]}))
            with self.assertRaisesRegex(TypeError, f"'{value}'"):
                self.client.cancel(Selection("s1", where={"a": value}))
            with self.assertRaisesRegex(TypeError, f"'{value}'"):
                self.client.rerun("s1", params={"a": value})

    def test_a_selection_spares_the_same_values_at_each_use(self) -> None:
        once: Any = iter(["x", 7, 1e-05])
        selection = Selection("s1", where_not={"a": once})
        for _ in range(2):
            spared = [condition["value"] for condition in selection.to_json()["whereNot"]]
            self.assertEqual(spared, ["x", "7", "1e-05"])

    def test_an_empty_token_never_becomes_another(self) -> None:
        with (
            mock.patch.dict(os.environ, {"SQUALL_TOKEN": "admin"}),
            self.assertRaisesRegex(ValueError, "token is empty"),
        ):
            Client(self.url, "")

    def test_an_empty_selection_never_widens_to_everything(self) -> None:
        with self.assertRaises(ValueError):
            Selection("s1", indexes=[])
        with self.assertRaises(ValueError):
            self.client.status("")

    def test_a_row_with_other_columns_is_named(self) -> None:
        with self.assertRaisesRegex(ValueError, "Row 2"):
            self.client.sweep(JOB, rows=[{"a": 1}, {"b": 2}])

    def test_a_byte_order_mark_in_a_column_is_named(self) -> None:
        with self.assertRaisesRegex(ValueError, "utf-8-sig"):
            self.client.sweep(JOB, rows=[{"\ufefftest": "boot"}])

    def test_a_file_whose_header_is_misread_is_refused_with_the_cause(self) -> None:
        both = JobSpec(["run", "-k", "{test}", "--firmware={fw}"])
        for job, text, cause in [
            (both, "test;fw\nboot;4.1\n", "delimiter=';'"),
            (JobSpec(["./suite.sh"]), "test\tfw\nboot\t4.1\n", "delimiter="),
            (both, "boot,4.1\nflash,4.1\n", "first line is its header"),
            (both, "Release tests\ntest\nboot\n", "first line is its header"),
            (JobSpec(["sh", "-c", "run $SQUALL_PARAM_TEST"]), "boot\nflash\n", "its header"),
            (JobSpec(["sh", "-c", 'run "{test}"']), "Release tests\ntest\nboot\n", "its header"),
            (JobSpec(["run"], env={"T": "{test}"}), "boot,1\nflash,2\n", "its header"),
            (both, "test,test\nboot,4.1\n", "twice"),
            (both, "test, fw\nboot, 4.1\n", "skipinitialspace"),
        ]:
            with self.subTest(text), self.assertRaisesRegex(ValueError, cause):
                self.client.sweep(job, rows=csv.DictReader(io.StringIO(text)))

    def test_a_quote_that_takes_rows_into_one_value_is_refused(self) -> None:
        for text in [
            'test;note\nboot;"slow\nusb;\nnet;\n',
            'test;note\rboot;"slow\rusb;',
            'test;note\nboot;"slow\nusb;"fast\nnet;\n',
            'test;board\nuart;b\nboot;"\nusb;"\nnet;c\n',
            'test;board;fw\nboot;";1\nusb;";2\n',
            'test;"note\nboot;"\nusb;\n',
            'test\nuart\n"boot\nusb\n',
        ]:
            rows = csv.DictReader(io.StringIO(text, newline=""), delimiter=";")
            with self.subTest(text), self.assertRaisesRegex(ValueError, "look like rows"):
                self.client.sweep(JOB, rows=rows)

    def test_a_quote_that_takes_short_rows_is_refused(self) -> None:
        for text, restval in [
            ('test,note\nboot,"2.5 inch\ncrc\nusb\n', ""),
            ('test,note\nboot,"2.5 inch\ncrc', None),
            ('test,note,fw\nboot,"2.5 inch\ncrc\nusb,3.5"\nnet,,1\n', ""),
        ]:
            rows = csv.DictReader(io.StringIO(text), restval=restval)
            with self.subTest(text), self.assertRaisesRegex(ValueError, "look like rows"):
                self.client.sweep(JOB, rows=rows)
        rows = csv.DictReader(io.StringIO('test,note\nboot,"slow\nand loud"\n'), strict=True)
        self.assertEqual(1, len(list(_rows.checked(JOB, rows))))

    def test_a_closed_quote_may_end_the_file(self) -> None:
        for end in "", "\n", "\n\n":
            file = io.StringIO(f'test,note\nboot,"slow\nand loud"{end}')
            rows = csv.DictReader(file)
            taken = list(_rows.checked(JOB, rows))
            self.assertEqual(taken, [{"test": "boot", "note": "slow\nand loud"}])
            self.assertEqual(rows.reader.line_num, len(file.getvalue().splitlines()))
            self.assertFalse(file.closed)

    def test_the_first_test_of_a_list_is_not_taken_for_its_header(self) -> None:
        with self.assertRaisesRegex(ValueError, "header or its first job"):
            self.client.sweep(JOB, rows=csv.DictReader(io.StringIO("crc\nboot\n")))
        named = csv.DictReader(io.StringIO("crc\nboot\n"), fieldnames=["test"])
        self.assertEqual(2, len(list(_rows.checked(JOB, named))))

    def test_a_value_with_windows_line_ends_is_refused(self) -> None:
        text = 'test,script\r\nboot,"set -e\r\nfalse"\r\n'
        with self.assertRaisesRegex(ValueError, "Windows line ends"):
            list(_rows.checked(JOB, csv.DictReader(io.StringIO(text, newline=""))))
        converted = csv.DictReader(io.StringIO(text, newline=None), strict=True)
        self.assertEqual("set -e\nfalse", next(_rows.checked(JOB, converted))["script"])

    def test_other_values_of_several_lines_are_taken(self) -> None:
        rows = csv.DictReader(io.StringIO('test,note,fw\nboot,"slow,\nand loud",1\n'))
        expected = [{"test": "boot", "note": "slow,\nand loud", "fw": "1"}]
        self.assertEqual(list(_rows.checked(JOB, rows)), expected)
        listed = list(csv.DictReader(io.StringIO('test,note\nboot,"a\nb,c"\n')))
        self.assertEqual(list(_rows.checked(JOB, listed)), [{"test": "boot", "note": "a\nb,c"}])

    def test_a_misspelt_axis_is_refused(self) -> None:
        for job in [
            JobSpec(["run", "{test}"]),
            JobSpec(["run", "{test}", "{seed}"]),
            JobSpec(["sh", "-c", 'run "$SQUALL_PARAM_TEST" {seed}']),
        ]:
            with self.subTest(job.command), self.assertRaisesRegex(ValueError, "'tests'"):
                self.client.sweep(job, product={"tests": ["boot"], "seed": [1]})

    def test_an_unused_axis_or_a_programs_own_braces_alone_are_sent(self) -> None:
        for job in [
            JobSpec(["run", "{test}", "{index}"]),
            JobSpec(["sh", "-c", "run $SQUALL_PARAM_TEST | awk '{print}'"]),
            JobSpec(["run", "{test}", "--format={name}"], env={"SEED": "{seed}"}),
        ]:
            with self.subTest(job.command), self.assertRaises(squall.UnavailableError):
                self.client.sweep(job, product={"test": ["boot"], "seed": [1]})

    def test_a_job_made_from_generators_is_the_same_each_time_it_is_sent(self) -> None:
        lists: dict[str, Any] = {
            "command": ["true"],
            "secrets": ["KEY"],
            "retry_on": [75],
            "skip_on": [77],
            "after": ["s1", "s2"],
        }
        generators: dict[str, Any] = {name: iter(values) for name, values in lists.items()}
        job = JobSpec(**generators)
        self.assertEqual([job.to_json(), job.to_json()], [JobSpec(**lists).to_json()] * 2)

    def test_a_shipped_script_says_which_columns_are_wanted(self) -> None:
        files = [squall.File("suite.sh", b"run $SQUALL_PARAM_TEST")]
        with self.assertRaisesRegex(ValueError, "its header"):
            self.client.sweep(JOB, rows=[{"boot": "flash"}], files=iter(files))
        job = JobSpec(["sh", "suite.sh", "--format={name}"])
        self.assertEqual(list(_rows.checked(job, [{"test": "a"}], files)), [{"test": "a"}])

    def test_a_programs_own_braces_are_no_missing_column(self) -> None:
        for job in [
            JobSpec(["awk", "{print}"]),
            JobSpec(["sh", "-c", "awk '{print}' ${HOME} {index}"]),
            JobSpec(["run", "{Test}", "--format={name}"]),
            JobSpec(["run", "--format={name}"], env={"TEST": "{test}"}),
        ]:
            with self.subTest(job.command):
                self.assertEqual(list(_rows.checked(job, [{"test": "a"}])), [{"test": "a"}])

    def test_a_spreadsheets_empty_rows_are_no_jobs(self) -> None:
        rows = csv.DictReader(io.StringIO("test,fw\nboot,\n,\n , \n"))
        self.assertEqual(list(_rows.checked(JOB, rows)), [{"test": "boot", "fw": ""}])

    def test_a_member_of_an_enum_of_strings_is_its_value_in_a_row(self) -> None:
        firmware = enum.Enum("firmware", {"GOOD": "4.1"}, type=str)
        file = io.BytesIO()
        _rows.spool([{"fw": firmware["GOOD"].value}, {"fw": cast(str, firmware["GOOD"])}], file)
        first, second = file
        self.assertEqual(first, second)

    def test_a_pinned_token_is_not_sent_in_the_clear(self) -> None:
        with self.assertRaisesRegex(ValueError, "unprotected"):
            Client(self.url, f"secret.{'A' * 43}")

    def test_a_program_that_checkpoints_also_runs_outside_a_job(self) -> None:
        with mock.patch.dict(os.environ, clear=True):
            squall.save_checkpoint(b"step 1")
            self.assertIsNone(squall.load_checkpoint())
