# `compare` passed a sweep whose pass was in doubt

Round 8, cases-1. Suspected by the model that wrote the one verdict, and shown by a model that tested the verdicts.

**How it showed.** `wait` exited with 1, and `compare` said "Passed: 0 new failures", by case and by job.

**Cause.** A comparison has marks of its own, which went by the result alone.

**Fix.** Such a job has the mark `FAILED_LATE`. In NEW it is always a new failure, outside the job's cases. In OLD it excuses none.

**Cost.** It is the last mark that a pair's four bits can hold. `failures` and `status SWEEP` still do not mention a doubt.

**Test.** `ComparisonTest.aPassInDoubtIsAlwaysANewFailureAndExcusesNone`. The partitions' scan by job was checked only by the tester's script.
