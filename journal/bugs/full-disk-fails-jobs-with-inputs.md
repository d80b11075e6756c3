# A worker with a full disk failed every job that had an input

deckhand-2. Found by a model that tested the worker.

**How it showed.** Two such workers beside a sound one failed 96 of 100 jobs in 30 s, and none of those had run.

**Cause.** Every failed fetch was held against the job, in case its input was too large for all machines. After three such jobs, the rest of the sweep failed at its first attempt.

**Fix.** A lack of room is the machine's alone if the disk was in trouble before the fetch, or if the files would take under a quarter of it. And no job that never ran is failed early for what its sweep's others met.

**Test.** `test_worker_room`: `test_a_job_waits_while_others_leave_no_room_for_its_input`, and the next for an input that is truly too large.

**Cost.** Each job of a sweep whose input fits nowhere now takes five attempts or more to fail.
