"""Exports and backups, whole and damaged."""

import json

from audit.conformance.command_case import CommandCase


class FilesTest(CommandCase):
    options = ("--workers", "1", "--slots", "4")

    def test_an_export_gives_the_same_answers_unless_it_is_incomplete(self) -> None:
        sweep = self.script("exit $(({index} - 1))", "--array", "1-3", "--skip-on", "1")
        self.squall("wait", sweep, code=1)
        self.squall("waive", sweep, "--reason", "Known bug")
        jobs, export = self.results(sweep), self.scratch / "export.jsonl"
        self.squall("export", sweep, "--out", str(export))
        source = ("--from", str(export))
        lines = self.squall("results", sweep, "--format", "jsonl", *source).splitlines()
        self.assertEqual(jobs, [json.loads(line) for line in lines])
        status = json.loads(self.squall("status", sweep, "--json", *source))
        counts = [status[name] for name in ("succeeded", "skipped", "failed", "waived")]
        self.assertEqual([2, 1, 1, 1], counts)
        export.write_text("".join(export.read_text().splitlines(keepends=True)[:-1]))
        self.squall("status", sweep, *source, code=2)

    def test_a_restore_refuses_a_damaged_file_and_a_folder_in_use(self) -> None:
        whole, new = self.scratch / "whole", self.scratch / "new"
        self.squall("cluster", "backup", "--out", str(whole))
        self.assertEqual(0o600, whole.stat().st_mode & 0o777)
        data = whole.read_bytes()
        self.assertNotIn(self.cluster.admin_token.secret.encode(), data)
        flipped = bytearray(data)
        flipped[len(data) // 2] ^= 1
        # `init` works offline, so nothing is started at these addresses.
        servers = [f"--server=s{n}=127.0.0.1:{self.cluster.port + 10 + 2 * n}" for n in range(3)]
        init = ("cluster", "init", "--dir", str(new), *servers, "--restore")
        for damaged in (data[:-1], data[: len(data) // 2], bytes(flipped), b""):
            self.squall(*init, self.file("damaged", damaged), code=2)
            self.assertEqual([], list(new.glob("*")))
        self.squall(*init, str(whole))
        self.squall(*init, str(whole), code=2)
