# A save that a full disk cut short replaced the good checkpoint

Found by a tester, a model, who filled the work disk under jobs that save in place or by `shutil.move`.

**How it showed.** The job was rightly handed back, resumed from a tenth of its save, and failed for good.

**Cause.** The kernel reports no failed write. The close looked like that of a whole file, and the job lived on for more than 0.3 s.

**Fix.** While the disk is in trouble, only a save that is certainly whole counts: a file that was closed and then renamed, or a complete copy by `mv`. The job's output says so.

At first that meant the 64 MiB by which failures are excused, and a tester lost every save of two bytes with 40 MiB free. It now means under 2 MiB, or read-only. See `test_a_whole_save_in_place…` and `test_a_save_that_a_read_only_disk…`.

**Test.** `faults/test_worker_saves.py`, `test_a_save_that_a_full_disk…`.

**Cost.** One `statvfs` for each other save, and whole ones are dropped too while the disk is nearly full.

**A quota, or a disk that has room again,** was not noticed. Such a write ends at the end of a block, and nearly every program reports it. So `CutSaves` drops a save of whole 512-byte blocks, unless it is certainly whole,
if the output since that save began names a failed write. The size alone would not do: every tar archive has such a size. See `MisjudgedSavesTest.aWriteInPlaceThatFails…`.

**Open, with no fix possible,** if the job hides the error and lives on. Only the writer is told of it: 9,000 bytes cut at 512 leave the same events, file and output as a whole save of 512. The one way out
would be to count no write in place, which the manual has always allowed. `MisjudgedSavesTest.aFailedWriteThatTheJobKeepsQuietAbout…` shows it.

**Closed [by rule](../saves-by-rule.md).** A write in place now fails its job. `CheckpointFileTest` shows it.
