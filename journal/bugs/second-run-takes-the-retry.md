# A second run takes the retry of a job that needs its last save

It is open.

**Trigger.** A sweep with `--retries 1`, whose jobs save, exit with 1 at once, and pass when they resume. One machine fails five of them in a row, and other machines fit. On three workers of eight slots, all 24 such jobs failed.

**Cause.** That machine now looks broken, so it drops its jobs' last saves and hands them on. Each second run fails as the first did. Both failures stand, and no retry is left.

**To avoid it.** Exit with a code of `--retry-on`, which keeps the save and casts no doubt on the machine.

**Not taken.** To keep the save whenever a retry is left would hide a broken machine whose suites save their failures, and it would fail them without end. To leave out only the second run's failure would give a flaky test a third try.

**Left to try.** Keep the dropped save with the provisional failure, and let a second run that lacks it judge only the machine, whether it passes or fails. If the first failure stands, give the retry that save.

**Test.** `RetryTest` in `faults/test_worker_blame.py`.
