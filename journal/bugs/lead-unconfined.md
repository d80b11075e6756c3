A lead of the models that searched 0.2.0 for bugs.

Open. Where the system refuses namespaces, a job of the worker's own user can read the worker's token file.

It was shown with Docker's default capabilities, in `faults/test_worker_tokens.py`. The worker says so as it starts, and `docs/security.md` gives the way out:
with `--job-user` the same job is denied, which that file also tests.

Without a namespace or another user, only Landlock keeps a process from its own user's file, and it lists only what is allowed. We tried it, allowing every name beside the token and beside each folder above it.
The token was denied. So was a file that the job itself had just written in the token's folder, which is often its home or `/tmp`. Sound jobs would fail, and be blamed.
So the only fix is to refuse to start. That would stop every worker in a default container or on Ubuntu 24.04 that follows the manual, `squall up` included,
on the day of an upgrade, and was not done.
