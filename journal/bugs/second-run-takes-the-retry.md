# A second run takes the retry of a job that needs its last save

It is open.

**Trigger.** A sweep with `--retries 1`, whose jobs save, exit with 1 at once, and pass when they resume. One machine fails five of them in a row, and other machines fit.

**Cause.** That machine now looks broken, so it drops its jobs' last saves and hands them on. Each second run fails as the first did. Both failures stand, and no retry is left.

**To avoid it.** Exit with a code of `--retry-on`, which keeps the save and casts no doubt on the machine.

**Left to try.** Keep the dropped save with the provisional failure. If the first failure stands, give the retry that save, and do not count second runs that lacked it.

**Test.** `RetryTest` in `faults/test_worker_blame.py`.
