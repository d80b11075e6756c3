# A fork that `ulimit -u` refuses is saved as a test's failure

**How it shows.** The worker's user reaches its limit on processes. A suite cannot start a test, and saves that as a failure. The next machine resumes from that save.

**Cause.** Only measured trouble seals saves. The kernel counts the forks that a control group's `pids.max` refuses, but not those that `ulimit -u` does.
Searching the output for "Cannot fork" was tried, and dropped sound saves: see [Saves by rule](../saves-by-rule.md).

**Open.** Limit a worker's processes by its control group, as systemd's `TasksMax` does, and keep `ulimit -u` above that.

**Test.** `faults/test_worker_signals.py`, `test_a_fork_that_a_users_limit_refused…`.
