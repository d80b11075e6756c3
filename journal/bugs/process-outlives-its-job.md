# A process can outlive its job

inherited-61. Admitted in the manual, and shown by a model that tried the known issues. **Open** in part.

**How it showed.** A daemon left its session and changed `ulimit -x`. It ran on after its job had ended, and could keep a board from the next one.

**Cause.** That limit is the mark by which the worker knows a job's processes.

**Fix.** An adopted process that has lost its mark is known by its `SQUALL_JOB_DIR`. That costs one read for each such process. A second limit would not do, as a script that raises one often raises all.

**What stays.** One that drops its variables too, one that a service starts, and any whose worker is killed, since the watchdog goes by the mark alone. A control group for each job, where the worker may make one, is left to try. It would not hold a service's process.

**Tests.** `test_escapes`: `test_a_daemon_that_changes_its_limit_on_locks_ends_with_its_job`. `test_so_does_one_that_also_drops_its_variables` is expected to fail.
