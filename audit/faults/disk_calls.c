// Loaded into a server, this harms its calls on its data while a file $AUDIT_HARM/KIND exists.
// It makes the file `met` there once it has done so.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int harmed(int file, const char *kind) {
  char path[PATH_MAX], target[PATH_MAX] = {0};
  snprintf(path, sizeof path, "%s/%s", getenv("AUDIT_HARM"), kind);
  if (access(path, F_OK)) return 0;
  snprintf(path, sizeof path, "/proc/self/fd/%d", file);
  if (readlink(path, target, sizeof target - 1) < 0 || !strstr(target, "/data/")) return 0;
  snprintf(path, sizeof path, "%s/met", getenv("AUDIT_HARM"));
  close(creat(path, 0600));
  return 1;
}

static void hang(int file, const char *kind) {
  while (harmed(file, kind)) usleep(50000);
}

ssize_t pread64(int file, void *bytes, size_t count, off_t at) {
  hang(file, "hung-reads");
  if (harmed(file, "failing-reads")) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, file, bytes, count, at);
}

ssize_t pread(int file, void *bytes, size_t count, off_t at) {
  return pread64(file, bytes, count, at);
}

int fdatasync(int file) {
  hang(file, "hung-syncs");
  return syscall(SYS_fdatasync, file);
}

int fsync(int file) {
  hang(file, "hung-syncs");
  return syscall(SYS_fsync, file);
}
