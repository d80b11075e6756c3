"""Servers in three regions, 30 to 80 ms apart."""

from driver.waiting import until

from faults.case import FaultTest
from faults.cloud import Regions


class RegionsTest(FaultTest):
    def test_leaders_stay_at_home_and_a_job_outlasts_its_loss(self) -> None:
        cloud = Regions(self.host, "--partitions=4")
        cloud.come_home()
        self.assertIn("Home region: home", cloud.squall("cluster", "status").stdout)
        typo = cloud.squall("cluster", "home", "hmoe", check=False)
        self.assertIn("Its regions are far, home, near.", typo.stderr)
        cloud.worker(env=cloud.env(via=cloud.HOME, token=cloud.worker_token))
        job = cloud.submitted("--", *self.host.script("await go"))
        cloud.await_state(job, "running")
        epoch = cloud.job(job)["epoch"]
        cloud.await_health()

        cloud.cut(cloud.HOME)
        until(lambda: cloud.leaders(via="e") == set(cloud.NEAR), 120, "the larger region leads")
        (self.host.folder / "go").touch()

        def ended() -> bool:
            return bool(cloud.ok(f"/v1/jobs/{job}", via="e")["state"] == "JOB_STATE_SUCCEEDED")

        until(ended, 120, "the job has ended")
        self.assertEqual(cloud.ok(f"/v1/jobs/{job}", via="e")["epoch"], epoch)

        cloud.heal()
        until(lambda: cloud.leaders() == set(cloud.HOME), 180, "the leaders are back")
        cloud.squall("cluster", "home", "--none")
        until(lambda: len(cloud.leaders() - {""}) == 4, 120, "the leaders are spread")
