# A worker with a full disk failed every job that had an input

deckhand-2. Found by a model that tested the worker.

**How it showed.** Two such workers beside a sound one failed 96 of 100 jobs in 30 s, and none of those had run.

**Cause.** Every failed fetch was held against the job, in case its input was too large for all machines. After three such jobs, the rest of the sweep failed at its first attempt.

**Fix.** A lack of room is the machine's alone if the disk was in trouble before the fetch. And no job that never ran is failed early for what its sweep's others met.

**What failed.** At first a job was also excused if its files took under a quarter of the disk. A model that tested the fix gave every machine less room than that (stoker-3).
Those jobs never ended, and they quarantined the whole fleet, so that no other work ran. That rule is undone.

**Later.** A disk that is not full, but too full for an input, went on counting against the job. That is now [an ending of its own](../attempt-life.md#no-room-for-inputs).

**Tests.** `test_worker_room`: `test_a_job_with_an_input_waits_while_the_disk_is_full` and the two after it. The second of those shows stoker-3.

**Cost.** Each job of a sweep whose input fits nowhere now takes five attempts or more to fail.
