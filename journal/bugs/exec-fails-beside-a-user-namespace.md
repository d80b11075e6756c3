# `exec` and `--on-timeout` cannot start beside a job that has entered a user namespace

**Open.** rights-7, found by a model that tested tokens and rights. No fix has been tried yet.

**Cause,** from reading. `SameNamespaces` joins the namespaces that the job's first process has now, where it may not set groups.

**Direction.** Keep those that the worker gave the job, and join them.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
