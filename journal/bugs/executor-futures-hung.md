# Futures hung after a callback's `sys.exit`, or when their jobs were deleted

Found by a model that tested the clients and connectors (connectors-11, connectors-15, clients-8).

**How it showed.** A callback read the result of a call that had exited, and no other future ended. A suspended program whose jobs were exported and deleted waited for ever.

**Cause.** A future lets a callback's `SystemExit` through, which ended the collecting thread. That thread learned of ends only from `follow`, which leaves out deleted jobs.

**Fix.** Every future is settled in one place, which outlasts callbacks. While nothing ends, the jobs are counted every 10 s, and any that are missing are read by ID. The same pass fetches answers that an outage of the store put off, which used to fail their futures.

**Test.** `test_a_callback_that_exits_or_shuts_down_strands_no_future`, `test_a_future_whose_job_was_deleted_unread_ends`.

**Cost.** One count every 10 s for an executor that waits.
