# `delete --from` takes word of a second failure that came after the export

Found on real processes by a model that tested [the fix for late words](delete-from-takes-late-files-of-a-cancelled-job.md). **Open.**

**How it showed.** A job lost two leases and then passed. One earlier worker told of a failure, the job was exported, and then the other told of one too. `delete --from` took the job.
The verdict is the same with either word, but the second is in no export.

**Cause.** The delete compares how many jobs have late words, and not the words. A job's second note also replaces its first.

**What a fix needs.** The export must state a digest of the words in place of their count. A partition would then compare the digests of each sweep and its reruns. That has not been tried.

**Test.** `OutdatedExportsTest.norWordOfASecondSuchFailure` is expected to fail.
