# A process can outlive its job

inherited-61. Admitted in the manual, and shown by a model that tried the known issues. **Open.**

**How it shows.** A daemon leaves its session and changes `ulimit -x`. It runs on after its job has ended, and may keep a board from the next one. So does a process that a service starts for the job.

**Cause.** That limit is the mark by which the worker knows a job's processes.

**Left to try.** A control group for each job, where the worker may make one. It would not hold a service's process. There was no time for it.

**Test.** `test_escapes`: `test_a_daemon_that_changes_its_limit_on_locks_ends_with_its_job`, which is expected to fail.
