"""A full backlog, a flood and a full disk refuse with a hint, and lose nothing."""

import base64
import json
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from driver.waiting import eventually

from audit.record import Call, Json
from audit.tests.case import ClusterCase

MIB = 1 << 20


def submission(key: str, count: int = 1, size: int = 0, queue: str = "") -> Json:
    filler = base64.b64encode(random.Random(key).randbytes(size)).decode()
    return {
        "key": key,
        "jobs": [{"command": [key, f"{n}{filler}"], "queue": queue} for n in range(count)],
    }


class RefusalCase(ClusterCase):
    def restart(self, env: dict[str, str]) -> None:
        for server in self.cluster.servers:
            server.stop()
            server.start(env)
        self.assertTrue(self.cluster.await_health(120))

    def assert_answers_were_true(self, calls: list[Call]) -> None:
        """Each call had a key of its own, which is also its jobs' program."""
        found = {job["id"]: job["spec"]["command"][0] for job in self.user.all_jobs()}
        programs = set(found.values())
        for call in calls:
            if call.ok:
                self.assertEqual({call.body["key"]}, {found.get(one) for one in call.reply["ids"]})
            elif not call.in_doubt:
                self.assertEqual("RESOURCE_EXHAUSTED", self.expect(call, 429)["code"])
                self.assertRegex(call.retry_after or "", r"^\d+$")
                self.assertNotIn(call.body["key"], programs)
        hints = [call.reply["retryAfterMs"] for call in calls if call.status == 429]
        self.assertGreater(len(set(hints)), 1, "No refusals, or hints that are not randomised")


class BacklogTest(RefusalCase):
    options = ("--workers", "0", "--backlog-limit", "1000")

    def test_the_limit_holds_and_lifts_as_jobs_end(self) -> None:
        def push(client: int) -> list[Call]:
            api = self.cluster.api()
            return [api.call("/v1/jobs", submission(f"{client}-{n}", 5)) for n in range(30)]

        with ThreadPoolExecutor(24) as pool:
            calls = [call for some in pool.map(push, range(24)) for call in some]
        self.assert_answers_were_true(calls)
        accepted = [call for call in calls if call.ok]
        self.assertAlmostEqual(1000, 5 * len(accepted), delta=50)

        self.restart({})
        for call in accepted[:50]:
            self.assertEqual(call.reply, self.expect(self.user.settle("/v1/jobs", call.request)))
        self.expect(self.user.settle("/v1/jobs", submission(accepted[0].body["key"], 6)), 409)
        self.cluster.servers[0].stop()
        late = [self.user.settle("/v1/jobs", submission(f"late-{n}", 5)) for n in range(40)]
        self.assertAlmostEqual(1000, 5 * sum(call.ok for call in calls + late), delta=50)
        self.assertEqual(3, self.cluster.squall("submit", "--array", "1-500", "--", "x").returncode)

        for lease in self.take(300):
            self.expect(self.report(lease, "complete", exitCode=0))
        self.assertTrue(eventually(lambda: self.user.call("/v1/jobs", submission("more")).ok, 20))


class FloodTest(RefusalCase):
    def test_a_flood_on_a_small_heap_is_refused_while_a_holder_carries_on(self) -> None:
        self.restart({"SQUALL_JAVA_OPTS": "-Xmx256m"})
        self.expect(self.user.settle("/v1/jobs", submission("held")))
        (lease,) = self.take(1)
        until = time.monotonic() + 10

        def push(client: int) -> list[Call]:
            api, calls = self.cluster.api(), list[Call]()
            while time.monotonic() < until:
                request = submission(f"{client}-{len(calls)}", 40, 18_000, "flood")
                body = json.dumps(request).encode()
                calls.append(api.send("/v1/jobs", body, {"key": request["key"]}, server=0))
                time.sleep(1)
            return calls

        with ThreadPoolExecutor(60) as pool:
            flood = pool.map(push, range(60))
            for sequence in range(1, 40):
                self.assertEqual([], self.lost(lease))
                self.expect(self.report(lease, "checkpoint", sequence=sequence, data="YQ=="))
                time.sleep(0.25)
        self.assertTrue(all(server.running for server in self.cluster.servers))
        self.assert_answers_were_true([call for some in flood for call in some])
        self.expect(self.user.settle("/v1/jobs", submission("afterwards")))


SMALL_RESERVE = {"SQUALL_SERVER_DISK_RESERVE_MIB": "64"}


class FullDiskTest(RefusalCase):
    """Moves each server's data onto a tmpfs of 256 MiB, which takes the right to mount."""

    def setUp(self) -> None:
        for server, disk in zip(self.cluster.servers, self.cluster.disks, strict=True):
            server.stop(signal.SIGTERM)
            moved = disk.rename(disk.with_name("moved"))
            disk.mkdir()
            if subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk]
            ).returncode:
                self.skipTest("This user may not mount a tmpfs.")
            self.addCleanup(subprocess.check_call, ["umount", str(disk)])
            self.addCleanup(server.stop)
            shutil.copytree(moved, disk, dirs_exist_ok=True)
        self.restart(SMALL_RESERVE)
        self.calls: list[Call] = []

    def fill(self, disk: Path, leaving: int) -> None:
        with suppress(OSError), (disk / "ballast").open("ab", buffering=0) as ballast:
            while shutil.disk_usage(disk).free > leaving:
                ballast.write(bytes(MIB))

    def push(self, seconds: float, least_jobs: int = 1) -> set[int]:
        until, first = time.monotonic() + seconds, len(self.calls)
        while time.monotonic() < until or len(self.calls) - first < least_jobs:
            self.calls.append(self.user.call("/v1/jobs", submission(f"{len(self.calls)}", 1, 8000)))
            time.sleep(0.02)
        return {call.status for call in self.calls[first:]}

    def test_it_refuses_with_a_hint_and_resumes_when_space_returns(self) -> None:
        self.assertEqual({200}, self.push(2, least_jobs=10))
        leases = self.take(10)
        for disk in self.cluster.disks:
            self.fill(disk, leaving=40 * MIB)

        def is_refused() -> bool:
            self.assertEqual([], self.lost(*leases))
            return self.push(1) == {429}

        self.assertTrue(eventually(is_refused, 30), "Below the reserve")
        repeat = self.user.settle("/v1/jobs", self.calls[0].request)
        self.assertEqual(self.calls[0].reply, self.expect(repeat))
        for lease in leases:
            self.expect(self.report(lease, "complete", exitCode=0, output="ended on a short disk"))
        self.free_and_resume()

        for disks in (self.cluster.disks[:1], self.cluster.disks):
            for disk in disks:
                self.fill(disk, leaving=0)
            self.push(10)
            with self.subTest(f"{len(disks)} disks with no byte left"):
                self.assertLessEqual(self.push(3), {200, 429}, str(self.calls[-1]))
            self.free_and_resume()

        self.restart(SMALL_RESERVE)
        self.assert_answers_were_true(self.calls)
        for lease in leases:
            self.assertEqual("ended on a short disk", self.read(lease["jobId"])["result"]["output"])
        waiting = {job["id"] for job in self.user.all_jobs() if "result" not in job}
        while waiting:
            for lease in self.take(min(20, len(waiting))):
                waiting.remove(lease["jobId"])
                self.expect(self.report(lease, "complete", exitCode=0))

    def free_and_resume(self) -> None:
        for disk in self.cluster.disks:
            (disk / "ballast").unlink(missing_ok=True)
        self.assertTrue(eventually(lambda: self.push(1) == {200}, 90), str(self.calls[-1]))
        self.assertTrue(self.cluster.await_health(120))
