# `exec` outlived its right, and `logs --file` showed another team's input

rights-4 and rights-5, found by a model that tested tokens and rights.

**How it showed.** An open shell went on after its grant was revoked, and under a new token of the same name. A team's token read another team's build through a job that had it as an input.

**Cause.** Only a visit's first call checked a right, and for a file only the job's own queue.

**Fix.** Every call of a visit goes through `VisitCalls.admit`. For a file, that checks the sources of the job's inputs too, since the job may have copied them anywhere in its folder.
A visit's ID is not signed, so the worker is told the token's name together with the job and the kind. An ID that names another job, for which the token has the right, then reaches no visit.

**Cost.** One read of the job for each piece of 32 KiB, and one for each source if the token is held to some queues. A visit waits while the job's partition has no leader.
`exec` still reaches the inputs: an admin gives that right, and it shows the job's secrets too.

**Tests.** `faults/test_visit_rights.py`.
