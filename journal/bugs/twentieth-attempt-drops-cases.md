# A job with many attempts forgot failed cases

Suspected by a model that read the core, and shown on real processes.

**How it showed.** A suite with `--retry-on` failed one case in each of 23 attempts, and another only in the twentieth. The last attempt passed the first and skipped the other. The job passed.

**Cause.** A job lists 19 earlier attempts. If all named failed cases, the newest but one was dropped anyway. Only hand-backs were seen to repeat each other.

**Fix.** An attempt with failed cases goes only if a later failure, which cannot be erased without it, has the same ones. Otherwise the list grows, to 99. Past that, the job owes a case that no run has.

**A wrong guess.** The count of attempts has five bits, so the list vanished at 32. The count now saturates.

**Tests.** In `CaseReportsTest`: `aRetryHearsOfACaseThatFailedOnceAmongManyFailuresOfAnother`, and the next two.

**Cost.** Such a job's lease may take 300 KiB. After 100 different failures it must be waived or submitted anew.
