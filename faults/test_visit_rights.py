"""`exec` and `logs --file` reach no more than their token and their job may."""

import base64
import json

from faults.workers import WorkerTest


class VisitRightsTest(WorkerTest):
    def token(self, name: str, *options: str) -> str:
        made = self.one.squall("token", "create", name, *options, "--json")
        return str(json.loads(made.stdout)["secret"])

    def hang(self, *options: object) -> str:
        job = self.script('touch "$T/$SQUALL_JOB_ID"; exec sleep 600', *options)
        self.await_file(job)
        return job

    def shown(self, job: str, file: str, token: str | None = None) -> str:
        env = self.one.env(token=token)
        done = self.one.squall("logs", job, "--file", file, env=env, check=False)
        return done.stdout + done.stderr

    def test_a_file_is_read_with_the_groups_of_the_job_and_not_of_its_worker(self) -> None:
        self.worker("--job-user", "nobody", under=("setpriv", "--groups", 0))
        folder = self.host.new_folder("project")
        folder.chmod(0o755)
        for name, mode in (("roots", 0o440), ("anybodys", 0o444)):
            (folder / name).write_text("the text")
            (folder / name).chmod(mode)
        job = self.hang("--cwd", folder)

        self.assertIn("Permission denied", self.shown(job, "roots"))
        self.assertEqual("the text", self.shown(job, "anybodys"))

    def test_an_input_is_shown_only_to_those_who_may_read_its_source(self) -> None:
        self.one.squall("store", "set", self.host.new_folder("store").as_uri())
        self.worker("--slots", 2)
        web = self.token("web", "--queue-prefix", "web-")

        for queue, said in (("fw-build", "is in 'fw-build'"), ("web-build", "the firmware")):
            build = self.script("echo the firmware > bin", "--queue", queue, "--output", "bin")
            job = self.hang("--queue", "web-x", "--input", f"fw=job:{build}/bin")
            self.assertIn(said, self.shown(job, "fw", web))

    def test_a_command_takes_no_input_from_a_namesake_that_lacks_the_right(self) -> None:
        self.worker()
        job = self.hang()
        old = self.token("ana", "--may", "exec")
        visit = self.one.call("a", f"/v1/jobs/{job}/exec", {"command": ["cat"]}, old).body["visit"]
        typed = {"visit": visit, "input": base64.b64encode(b"x").decode()}
        self.assertEqual(200, self.one.call("a", "/v1/visits/write", typed, old).status)

        self.one.squall("token", "revoke", "ana")
        new = self.token("ana")

        self.assertEqual(403, self.one.call("a", "/v1/visits/write", typed, new).status)
        self.assertEqual(403, self.one.call("a", "/v1/visits/read", {"visit": visit}, new).status)
