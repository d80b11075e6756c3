# Finding every process of a job, without root or cgroups

## The problem

After a cancel, a timeout or `kill -9` of the worker, nothing of a job may live on, and nothing of its neighbours may be
hit. Test harnesses start daemons, which leave the process group and session and outlive their parents.

| Way to recognise a job's process | Defeated by |
|---|---|
| Process group or session | `setsid` |
| Walking down from the command | A parent that exits |
| The worker as subreaper | Keeps orphans below the worker, but does not say whose they are, and ends with the worker |
| A variable in `/proc/PID/environ` | `env -i`, and programs that rewrite their title |
| A subreaper process for each job | Needs native code between fork and exec, so a C compiler to build; a JVM for each job is too large |
| cgroups, PID namespaces | Need root or delegation, which containers seldom give |

## The design

Resource limits are inherited through fork, exec, `setsid` and `setuid`, and `/proc/PID/limits` shows them to everyone.
`RLIMIT_LOCKS` has had no effect since Linux 2.4. So, [before its command starts](confinement.md), each job's soft limit is
set to a number that names the worker and the attempt. That mark costs one system call.

The worker is also a subreaper. Once a command has exited, all that is left of it hangs below the worker's adopted
children, so the usual check for leftovers is one read of an empty file, and never a scan of `/proc`.

For `kill -9`, one `sh` for each worker blocks on a pipe. When the pipe closes it greps `/proc/*/limits` for the worker's
prefix and kills what it finds, until the list stops changing. The worker's folder is named after the prefix and locked,
so a later worker can finish the job if the shell died too.

## Many daemons

At first each job, at each memory sample, read the list of adopted children and the mark of every one. With 256 jobs of
eight daemons each that would be 2 million reads a second, and the worker did nothing else. Now `Orphans` keeps each child's mark
from its first reading, which is safe because a child's ID cannot be reused until we reap it. One listing serves every job
in the same turn of the event loop, and a memory sample accepts one that is 250 ms old.

On a busy 32-core machine, with those 256 jobs, a `true` job beside them took over 15 s before and 1.1 s after, the second's hold of its
result included. On TERM the worker saved 0 checkpoints before, and all 256 after, in 1.2 s. Sampling the memory of 2,560 processes four times a second
still took 0.83 of a core, so samples are now spaced out when they would take over a fifth of the worker's time, to one a second at least. That took it to 0.35.

## Traps on the way

- `ProcessBuilder` offers no session, no resource usage and a thread for each child. The worker calls glibc through the
  foreign function API instead, and waits on pidfds and pipes in one `poll`.
- `wait4` reports the JVM's own peak memory for a small job, because the child shares the JVM's memory until exec. The
  figure is used only when it is clearly above the worker's own; below that, samples from `/proc` count.
- Output goes to a pipe, though a file would cost the worker nothing: `echo x > /dev/stderr` truncates a file.
- The kernel reports a file closed by its writer and by its writer's death alike. So a checkpoint written in place is
  read at once, under a file lease that proves nobody has it open, and counts only if the job is alive 0.3 s later.

## The rules, as built

When a job ends or is stopped, all its descendants get TERM and then KILL, including those that left its process group
or session. All are stopped first, so that none sees another die before its own TERM. Its slots are free only once they are gone and its folder is removed.

If the worker itself is killed, a small shell that it left waiting kills every job and removes the worker's folder. If
that shell was killed too, the next worker with the same `--work-dir` does it, before it takes a job. On shared storage such as NFS, only a
worker on the same machine does, and only until that reboots.

Removing a folder never follows a link or enters a mount. What a confined job mounts goes with its last process. Any other
mount point is left in place, with the folders above it; unmount it, and the next worker removes them.
