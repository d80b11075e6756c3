# A process can outlive its job

inherited-61. Admitted in the manual, and shown by a model that tried the known issues. **Open** in part.

**How it showed.** A daemon left its session and changed `ulimit -x`. It ran on after its job had ended, and could keep a board from the next one.

**Cause.** That limit is the mark by which the worker knows a job's processes.

**Fix.** An adopted process that has lost its mark is known by its job's user namespace, or else by its `SQUALL_JOB_DIR`. That costs one `readlink` for each start, and two reads for each such process.

| Set aside | Why |
|---|---|
| A second limit as a mark | A script that raises one often raises all |
| Kill each adopted process that has no mark | A worker that is a container's first process adopts strangers too |
| Let the watchdog go by namespaces | Their numbers are used again, so a later worker could kill strangers |

**What stays.** One that a service starts, any whose worker is killed, since the watchdog goes by the mark alone, and one that drops its variables outside its job's user namespace. A control group for each job, where the worker may make one, is left to try. It would not hold a service's process.

**Tests.** `test_escapes`: `test_a_daemon_that_changes_its_limit_on_locks_ends_with_its_job` and the three after it. `test_such_a_daemon_ends_with_a_killed_worker` is expected to fail.
