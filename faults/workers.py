"""What the tests of a worker's processes share."""

from collections.abc import Sequence
from pathlib import Path

from driver.processes import SQUALL, Env, Process
from driver.waiting import until

from faults.case import FaultTest

# Docker's default capabilities, which lack those to lease a file and to look into a process.
IN_A_CONTAINER = (
    "setpriv",
    "--bounding-set=-all,+chown,+dac_override,+fsetid,+fowner,+mknod,+net_raw,+setgid,+setuid,"
    "+setfcap,+setpcap,+net_bind_service,+sys_chroot,+kill,+audit_write",
)


class WorkerTest(FaultTest):
    """Has a cluster of one server, and a folder that any user may write to."""

    def setUp(self) -> None:
        super().setUp()
        self.one = self.cluster("a")
        self.host.folder.chmod(0o1777)

    def worker(
        self,
        *options: object,
        under: Sequence[object] = (),
        env: Env | None = None,
        beside_a_cleaner: bool = False,
    ) -> Process:
        if not beside_a_cleaner:
            options += ("--no-cleaner",)
        if "--work-dir" not in options:
            options += ("--work-dir", self.host.new_folder("work"))
        variables = {**self.one.env(token=self.one.worker_token), **(env or {})}
        return self.host.spawn(*under, SQUALL, "worker", *options, env=variables, name="worker")

    def script(self, text: str, *options: object) -> str:
        return self.one.submitted(*options, "--", *self.host.script(text))

    def await_file(self, name: str) -> None:
        until((self.host.folder / name).exists, 60, f"a job makes the file {name}")

    def output(self, job: str, state: str = "succeeded") -> str:
        """Waits for the job's end, which must be in this state."""
        until(lambda: self.one.state(job) not in ("queued", "running"), 90, f"{job} ends")
        self.assertEqual(self.one.state(job), state, self.one.job(job))
        return str(self.one.job(job)["result"].get("output", ""))

    def children(self, process: Process) -> list[int]:
        lists = Path(f"/proc/{process.pid}/task").glob("*/children")
        return [int(pid) for file in lists for pid in file.read_text().split()]

    def zombies(self, process: Process) -> int:
        return sum(
            ") Z " in Path(f"/proc/{pid}/stat").read_text() for pid in self.children(process)
        )
