# An update of retries was lost on a running job, in two ways

verdicts-21 and core-7. Found by a model that tested verdicts, and by one that tested the core.

**How it showed.** After `update --retries 0`, a running job was to keep one retry. It failed, had a second run, and was recorded as failed with no retry.
After `update --retries 1`, a running job that saved and failed resumed from the save before its last.

**Cause.** Each grant cleared the mark of a kept retry, also the grant of a second run. And a worker knew only the retries that the lease had named, so it asked for a second run and dropped the save.

**Fix.** The mark lasts while the job has a review, and the job's settings show the kept retry. Renewals' answers tell a worker for a while that an updated job has a retry left.
That travels with the priority, and not with the timeout: an earlier worker would read a missing timeout as none.

**Left.** A job that fails before its next renewal still goes by the old number.

**Tests.** `ReviewsTest.aRetryThatAnUpdateHasLeftOutlastsASecondRun` and `UpdatesTest.aRetryThatARunningJobIsGivenResumesFromItsLastSave`.

**Cost.** Nothing.
