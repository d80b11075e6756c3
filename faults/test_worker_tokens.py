"""What a job can read of its worker's token, and of its cluster's."""

import signal
from pathlib import Path

from driver.processes import SQUALL
from driver.waiting import until

from faults.verdicts import KnownIssue
from faults.workers import IN_A_CONTAINER, WorkerTest


class ConfinedTest(WorkerTest):
    def test_a_worker_that_starts_before_the_servers_hides_their_folder(self) -> None:
        home = {"HOME": str(self.host.new_folder("home"))}
        self.one.stop("a")
        worker = self.worker(env=home)
        until(lambda: "Jobs are confined" in worker.log, 90, "the worker starts")
        self.one.start("a", env=home)
        self.one.await_health()

        job = self.script(f"cat {self.one.home}/admin.token || true")

        self.assertIn("No such file", self.output(job))

    def test_a_cluster_that_is_made_in_a_project_hides_only_its_own_files(self) -> None:
        project = self.host.new_folder("project")
        (project / "suite.txt").write_text("the suite")
        self.worker(env=self.found_in(project))

        job = self.script(f"cd {project}; cat suite.txt admin.token x/server.toml 2>&- || true")

        self.assertEqual("the suite", self.output(job))

    def test_a_server_that_was_moved_and_has_its_data_elsewhere_is_hidden(self) -> None:
        home = self.found_in(made := self.host.new_path("made"))
        server, data = (made / "x").rename(self.host.new_path("x")), self.host.new_path("data")
        self.worker(env=home)
        self.output(self.script("true"))
        options = (f"--config={server}/server.toml", f"--data={data}")
        process = self.host.spawn(SQUALL, "server", *options, env=home)
        until((data / "identity").exists, 60, "the server has data")
        process.stop()

        job = self.script(f"cat {server}/server.toml {data}/identity 2>&-; ls -A {data}")

        self.assertEqual("", self.output(job))

    def test_a_running_job_reads_no_cluster_that_is_made_later(self) -> None:
        self.assertEqual("", self.read_later_cluster(signal.SIGCONT))

    def test_nor_does_the_job_of_a_stalled_worker(self) -> None:
        self.assertEqual("", self.read_later_cluster(signal.SIGSTOP))

    def test_no_cluster_is_made_among_other_files_while_a_job_could_read_it(self) -> None:
        project = self.host.new_folder("project")
        (project / "suite.txt").touch()
        home = {"HOME": str(self.host.folder)}
        self.worker(env=home)
        job = self.script("touch $T/started; await go")
        self.await_file("started")

        init = ("cluster", "init", f"--dir={project}", "--server=x=127.0.0.1:9")
        refused = self.host.run(SQUALL, *init, env=home, check=False)

        self.assertEqual(["suite.txt"], [file.name for file in project.iterdir()])
        self.assertIn("an empty --dir", refused.stderr)
        (self.host.folder / "go").touch()
        self.output(job)
        self.found_in(project)

    @KnownIssue("job-reaches-a-folder-store", "the job read the store")
    def test_the_job_of_a_stalled_worker_reads_no_store_that_is_set_later(self) -> None:
        store = self.host.new_folder("store")
        worker = self.worker()
        job = self.script(f"""touch $T/started; await stored
            grep -rh vectors {store}; touch $T/looked""")
        self.await_file("started")
        worker.send(signal.SIGSTOP)
        self.one.squall("store", "set", store.as_uri())
        self.script("true", "--input", f"v={self.host.write('v', 'the vectors')}")
        (self.host.folder / "stored").touch()
        self.await_file("looked")
        worker.send(signal.SIGCONT)

        self.assertNotIn("the vectors", self.output(job), "the job read the store")

    def read_later_cluster(self, to_worker: signal.Signals) -> str:
        later = self.host.new_path("later")
        worker = self.worker(env={"HOME": str(self.host.folder)})
        job = self.script(f"""touch $T/started
            until [ -n "$seen$last" ]; do
              [ -e $T/made ] && last=yes; read -r seen < {later}/admin.token
            done 2>/dev/null
            touch $T/looked; printf %s "$seen" """)
        self.await_file("started")
        worker.send(to_worker)
        self.found_in(later)
        (self.host.folder / "made").touch()
        self.await_file("looked")
        worker.send(signal.SIGCONT)
        return self.output(job)

    def found_in(self, folder: Path) -> dict[str, str]:
        """Returns the variables of the user who did."""
        home = {"HOME": str(self.host.folder)}
        self.host.run(
            SQUALL, "cluster", "init", "--dir", folder, "--server=x=127.0.0.1:9", env=home
        )
        return home

    def test_no_successor_of_a_token_in_a_folder_of_its_own_can_be_read(self) -> None:
        self.assertEqual("", self.read_successor(self.host.new_folder("keys")))

    def test_a_tokens_folder_stays_hidden_though_other_files_come(self) -> None:
        keys = self.host.new_folder("keys")
        (keys / "worker.token").write_text(self.one.worker_token)
        self.worker("--token-file", keys / "worker.token")
        self.output(self.script("true"))
        (keys / ".worker.token.swp").write_text(self.one.worker_token)

        self.assertEqual("", self.output(self.script(f"ls -A {keys}")))

    def test_a_token_whose_successor_jobs_could_read_is_refused(self) -> None:
        file = self.host.write("worker.token", self.one.worker_token)
        file.chmod(0o600)
        worker = self.worker("--token-file", file)
        self.assertEqual(worker.wait(), 2)
        self.assertIn("a folder of its own", worker.log)

        self.worker("--token-file", file, "--job-user=nobody")
        self.assertEqual("", self.output(self.script(f"cat {file}")))

    def read_successor(self, folder: Path) -> str:
        """What a running job sees of a rotation, in which a draft replaces the token."""
        file, draft = folder / "worker.token", folder / "worker.token.new"
        file.write_text(self.one.worker_token)
        self.worker("--token-file", file)
        job = self.script(
            f"""touch $T/started; await drafted; seen=$(cat {draft} 2>/dev/null)
            touch $T/looked; await renamed; printf %s "${{seen:-$(cat {file} 2>/dev/null)}}" """
        )
        self.await_file("started")
        draft.write_text("the successor")
        (self.host.folder / "drafted").touch()
        self.await_file("looked")
        draft.rename(file)
        (self.host.folder / "renamed").touch()
        return self.output(job)


class UnconfinedTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        self.file = self.host.write("worker.token", self.one.worker_token)
        self.file.chmod(0o600)

    def test_a_job_of_another_user_cannot_read_the_token_file(self) -> None:
        worker = self.worker("--token-file", self.file, "--job-user=nobody", under=IN_A_CONTAINER)
        self.assertIn("Permission denied", self.output(self.script(f"cat {self.file} || true")))
        self.assertIn("This system refuses the worker namespaces", worker.log)

    def test_a_worker_whose_jobs_could_read_the_token_file_does_not_start(self) -> None:
        job = self.script(f"cat {self.file}")
        worker = self.worker("--token-file", self.file, under=IN_A_CONTAINER)
        self.assertEqual(worker.wait(), 2)
        self.assertIn("--job-user", worker.log)
        self.assertEqual(self.one.state(job), "queued")
