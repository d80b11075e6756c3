# A job that ended while no descriptor was free left its processes running

flaky-4, found by a model that traced tests which fail now and then.

**Cause.** A list of orphans that could not be opened read as empty, which was taken for proof that the job had left nothing.

**Fix.** The list and the marks tell a machine that is short of something from a process that has gone. A list that may lack some proves nothing, so the worker looks again.
Other reads of `/proc` still give "nothing" in such a moment. A TERM may then miss a child, which gets the KILL that follows.

**Test.** `test_a_job_that_ends_while_no_descriptor_is_free_leaves_no_process`.
