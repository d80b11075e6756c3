# A hand-back that ran out of time erased a failed case

deckhand-1. Found by a model that tested the worker.

**How it showed.** A suite had shown a failed case when its machine was reclaimed. Its finally script or its last upload outlasted the notice. The next attempt skipped that case, and passed.

**Cause.** The failed cases were read before the signal, but only the end of the attempt passed them on. A worker that could not wait for that end released the job without them.

**Fix.** That release asks the attempt for them too.

**Test.** `test_store`: `test_a_failed_case_stands_though_its_worker_leaves_before_the_last_save`.

**Cost.** None.
