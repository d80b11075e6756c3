"""Disks that fail to give what they hold."""

import shutil
import signal
import stat
import time
from pathlib import Path

from driver.waiting import until

from faults.case import FaultTest
from faults.cluster import Cluster

# A file with the sticky bit stands for one on bad sectors.
BAD_SECTORS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *into, size_t count, off_t at) {
  struct stat about;
  if (!fstat(file, &about) && about.st_mode & S_ISVTX) { errno = EIO; return -1; }
  return syscall(SYS_pread64, file, into, count, at);
}
ssize_t pread(int file, void *to, size_t count, off_t at) { return pread64(file, to, count, at); }
"""

# As a network volume does, while a file exists.
HUNG_VOLUME = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (!access(getenv("HUNG"), F_OK)) usleep(100000); }
int fdatasync(int file) { hang(); return syscall(SYS_fdatasync, file); }
int fsync(int file) { hang(); return syscall(SYS_fsync, file); }
int statvfs(const char *path, void *into) {
  hang();
  return ((int (*)(const char *, void *)) dlsym(RTLD_NEXT, "statvfs"))(path, into);
}
int statvfs64(const char *path, void *into) { return statvfs(path, into); }
"""


def set_aside(data: Path) -> list[Path]:
    return list(data.glob("damaged-*"))


class HungVolumeTest(FaultTest):
    def test_a_server_whose_volume_hangs_still_passes_changes_on(self) -> None:
        cluster = Cluster(self.host, "abc")
        hung = self.host.new_path("hung")
        cluster.start("a", env={**self.host.preload(HUNG_VOLUME), "HUNG": str(hung)})
        cluster.start("bc")
        cluster.await_health()

        hung.touch()
        # Its tokens then count as confirmed no longer, unless it has asked again.
        time.sleep(5)

        cluster.ok("/v1/jobs", {"key": "once", "jobs": [{"command": ["true"]}]}, via="a")


class UnreadableTest(FaultTest):
    def test_a_store_that_stays_unreadable_is_rebuilt_from_the_others(self) -> None:
        cluster = self.cluster()
        (job,) = cluster.submit({"command": ["true"]})
        cluster.stop("a", signal.SIGTERM)

        self.spoil_stores(cluster, "a")

        cluster.await_health()
        self.assertEqual(cluster.settle(f"/v1/jobs/{job}", via="a").status, 200)
        until(lambda: not set_aside(cluster.data("a")), 60, "the old copy is deleted")

    def test_data_that_every_server_set_aside_can_be_put_back(self) -> None:
        cluster = self.cluster()
        (job,) = cluster.submit({"command": ["true"]})
        cluster.stop("abc", signal.SIGTERM)
        self.spoil_stores(cluster, "abc")
        until(
            lambda: all("are gone" in str(cluster.call(n, "/v1/cluster").body) for n in "abc"),
            90,
            "the status says that copies are gone",
        )

        cluster.stop("abc", signal.SIGTERM)
        for data in map(cluster.data, "abc"):
            shutil.rmtree(data / "store")
            for segment in data.glob("log-*"):
                segment.unlink()
            for kept in set_aside(data):
                kept.rename(data / kept.name.removeprefix("damaged-"))
        cluster.start("abc")

        self.assertEqual(cluster.state(job), "queued")

    def spoil_stores(self, cluster: Cluster, servers: str) -> None:
        """Starts the servers again and again, as a supervisor would, until they give them up."""
        faulty = self.host.preload(BAD_SECTORS)
        for name in servers:
            for table in (cluster.data(name) / "store").glob("*.sst"):
                table.chmod(table.stat().st_mode | stat.S_ISVTX)
        cluster.start(servers, faulty)
        for name in servers:
            self.assertEqual(cluster.servers[name].wait(), 2)
            self.assertEqual(set_aside(cluster.data(name)), [])

        def given_up() -> bool:
            cluster.start([name for name in servers if not cluster.servers[name].running], faulty)
            return all(set_aside(cluster.data(name)) for name in servers)

        until(given_up, 120, "the stores are set aside")
