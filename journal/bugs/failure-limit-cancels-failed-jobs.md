# Jobs that a user had failed were cancelled by their sweep's failure limit

core-4. Found by a model that tested the core.

**How it showed.** `squall fail` counted three jobs of a sweep with `--max-failures 1`. The first to end reached the limit, and the other two ended as cancelled, which cannot be waived.

**Cause.** The limit's cancel took every job that had not ended.

**Fix.** It passes over jobs with an order to fail, in every partition. A user's own cancel still takes such a job, and keeps its failure on record. That is the way out if no machine is left to record it.

**Test.** `HungJobsTest.itsSweepsFailureLimitCancelsOnlyTheOthers`.

**Cost.** Nothing.
