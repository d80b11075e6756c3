"""Where jobs work when nobody says, and what keeps them from a local cluster's tokens."""

from driver.processes import SQUALL, Ended

from faults.workers import WorkerTest

WITHOUT_NAMESPACES = (
    *("unshare", "-Ur", "sh", "-c"),
    *('echo 0 > /proc/sys/user/max_mnt_namespaces && exec "$@"', "sh"),
)
ORDINARY_USER = ("unshare", "--map-user=1000", "--map-group=1000")


class DefaultsTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        self.host.run("mount", "-t", "tmpfs", "none", "/var/lib")
        self.local = f"{self.host.env['TMPDIR']}/cluster"

    def plain_worker(self, *under: str) -> None:
        variables = {**self.one.env(token=self.one.worker_token), "HOME": str(self.host.folder)}
        self.host.spawn(*under, SQUALL, "worker", env=variables)

    def up(self, *options: str) -> Ended:
        options += (f"--dir={self.local}", "--port=7900", "--server-count=1", "--workers=1")
        return self.host.run(*WITHOUT_NAMESPACES, SQUALL, "up", *options, check=False)

    def test_root_works_in_var_lib(self) -> None:
        self.plain_worker()
        self.assertRegex(self.output(self.script("pwd")), "^/var/lib/squall-worker/")

    def test_a_user_who_cannot_write_there_works_at_home(self) -> None:
        self.host.run("mount", "-o", "remount,ro", "/var/lib")
        self.plain_worker(*ORDINARY_USER)
        self.assertIn(f"{self.host.folder}/.local/state/squall/", self.output(self.script("pwd")))

    def test_up_needs_leave_to_run_unconfined_and_keeps_work_out_of_tmp(self) -> None:
        refused = self.up()
        self.assertNotEqual(refused.returncode, 0)
        self.assertRegex(refused.stderr, "could read its token.*'squall up'.*--no-confine")

        self.assertEqual(self.up("--no-confine").returncode, 0)
        job = self.host.script('pwd > "$T/where"')
        self.host.run(SQUALL, "submit", f"--cluster={self.local}", "--wait", "--", *job)
        self.assertRegex(self.host.lines("where")[0], "^/var/lib/squall-worker/")
