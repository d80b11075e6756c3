# A confined worker without `SYS_PTRACE` starts no job

Found by two testers, models, after the last fixes. No verdict is wrong.

**How it shows.** Root may make namespaces but lacks `SYS_PTRACE`, as with `docker --cap-add SYS_ADMIN`. With `--job-user`, every job stays queued, and the log says "openat: No such file or directory". That is in f32f5017 too.
Without that option, the same follows one job that changes its user. That form is new, and by reading comes from 0d8722b2.

**Cause.** The kernel marks the worker as not dumpable when it, or a child that shares its memory, changes user. To open a child's user namespace then takes `SYS_PTRACE`. A C program of ten lines showed that.

**Why 0d8722b2 stays.** Without it, a job that takes its checkpoint signal by `sigwait` loses its save in a default container, which is both commoner and worse.

**A likely fix.** Open the namespace once, before any change of user.

**Test.** `faults/test_worker_rights.py` shows the first form.

**Closed.** One namespace cannot serve all jobs, as they could then read each other. Instead the child that makes each one shares our descriptors and opens it itself, which any process may. The test now passes.
