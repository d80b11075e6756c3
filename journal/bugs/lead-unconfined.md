# A job read its worker's token file where the system refuses namespaces

A lead of the models that searched 0.2.0 for bugs.

**How it showed.** With Docker's default capabilities, the worker said that jobs were not confined, and ran one that printed the token.

**What failed.** Without a namespace or another user, only Landlock keeps a process from its own user's file, and it lists only what is allowed. We tried it, allowing every name beside the token and beside each folder above it.
The token was denied. So was a file that the job itself had just written in the token's folder, which is often its home or `/tmp`. Sound jobs would fail, and be blamed.

**Fix.** A worker whose jobs could read its `--token-file` for want of namespaces refuses to start. It names `--job-user`, and `--no-confine` to accept the risk.

**Tests.** `ConfinementTest.oneThatCannotHideItsTokenFile…` and `faults/test_worker_tokens.py`.

**Cost.** Such a worker, in a default container or on Ubuntu 24.04, needs one of those options after an upgrade. One that takes `SQUALL_TOKEN` has no such file, and starts as before, as does the unit in `deploy/`.

**Open** for the cluster of `squall up`, whose workers still start. Its token reaches only that machine, and an unconfined job there runs as the user who owns the servers and their data.
To refuse would end the quick start on those systems, and keep nothing from a job once its user had added the option. `ConfinementTest.withoutNamespacesAJobOfALocalCluster…` is expected to fail.

**Closed.** A default should not give a token away, so `up` refuses too, and takes `--no-confine`. So does a worker that finds a local cluster's token by itself. See `faults/test_work_folders.py`.
