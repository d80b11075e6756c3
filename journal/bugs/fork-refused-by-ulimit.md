# A fork that `ulimit -u` refuses is saved as a test's failure

**How it shows.** The worker's user reaches its limit on processes. A suite cannot start a test, and saves that as a failure. The next machine resumes from that save.

**Cause.** Only measured trouble seals saves. The kernel counts the forks that a control group's `pids.max` refuses, but not those that `ulimit -u` does.
Searching the output for "Cannot fork" was tried, and dropped sound saves: see [Saves by rule](../saves-by-rule.md).

**Fix.** `ProcessLimit` bounds the user's tasks by their last count plus the machine's forks since, four times a second. If that reaches the limit, it is trouble.
A plain sample would miss a test that forks, fails and tidies up between two looks. A control group of our own needs rights that such a worker lacks.

**Cost.** A false alarm takes more forks on the machine in 250 ms than the user has room for, which is half of the limit or more unless it is nearly used up. It drops that attempt's saves.
So the answer to a checkpoint signal still counts if no save was dropped before it: a pool that takes all the processes it can get must not lose its last save.
What a job says when it is asked to save is its own word.

**Test.** `faults/test_worker_signals.py`, `test_a_fork_that_a_users_limit_refused…`.
