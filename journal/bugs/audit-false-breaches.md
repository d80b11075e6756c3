# The audit called two lawful histories breaches

Found by a tester, a model, in a run with seed 10113. The product was right in both.

**Cause.** The checker took a result for its own epoch's unless the job had a finally script, but a held failure is also left with the servers. And it took 19 attempts for a whole history,
though a job that is cancelled while queued shows no more.

**Fix.** A result must be that of the lost attempt whose detail says that its command had failed, if there is one. A first try went by its `exitCode`, which is 0, and still failed the record. A history of 19 may be cut only if the job was cancelled while queued.

**Tests.** Two lawful stories and three planted breaches in `audit/tests/job_stories.py`.
