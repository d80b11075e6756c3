# A sliced job missed its checkpoint signal on a reclaim

Found by a tester, a model, who stopped a worker just after the end of a slice at which its job had no handler yet.

**How it showed.** The job had a handler by then, got only TERM, and lost all its work.

**Cause.** `HandBacks` asks no job twice within its save time, and counted the slice's request though that had reached no process.

**Fix.** It asks again unless the earlier signal was delivered.

**Test.** `faults/test_worker_saves.py`. No cost.
