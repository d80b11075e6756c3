# A sound suite fails on a save that it made on a full disk

Found by a tester, a model, whose suite saved after each test while a neighbour filled the work disk. Open.

**How it shows.** The worker blames the machine and hands the attempt back. The next one resumes from a save that holds the failures, and the job fails.

**Cause.** A small save by rename still fits, and counts. Trouble is looked for only when the job ends. By reading, the kernel's kills for memory and refused forks do the same.

**Why it stays.** No fix was coded. Two were weighed:

- *Drop saves while the disk is in trouble, and hand the job back.* The worker cannot read a save, so it would also drop one that holds a true failure, which a flaky test may not repeat.
  That trades a false failure for a false pass. It would also miss a disk that has room again by the time of the save, and break the promise that a save by rename counts on a full disk.
- *Take the saves back at the job's end.* The server keeps only the newest, and the same true failures would go.

**Test.** `TroubleTest.aFailureThatTroubleCausedIsSaved…` is expected to fail.

**To avoid it,** exit at the first failure, before saving; or submit the job again.

**Closed [by rule](../saves-by-rule.md).** No save counts after measured trouble. `test_a_save_that_a_full_disk_cut_short_is_not_kept` shows it.
