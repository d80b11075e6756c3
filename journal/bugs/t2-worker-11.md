# A preempted bash had no time for its trap on `EXIT`

Found by a tester, a model, who preempted `trap save EXIT; make & wait`.

**How it showed.** The job resumed from nothing, where 0.2.0 kept its save.

**Cause.** Such a bash is spared the checkpoint signal. `make` catches USR1 and so passed for the one that saves, and at the end of the save time TERM and KILL came together.

**Fix.** A victim that has such a bash keeps the grace period between them.

**Test.** `faults/test_worker_preemption.py`. **Cost.** The urgent job may start up to that period later.
