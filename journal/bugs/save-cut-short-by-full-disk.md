# A save that a full disk cut short replaced the good checkpoint

Found by a tester, a model, who filled the work disk under jobs that save in place or by `shutil.move`.

**How it showed.** The job was rightly handed back, resumed from a tenth of its save, and failed for good.

**Cause.** The kernel reports no failed write. The close looked like that of a whole file, and the job lived on for more than 0.3 s.

**Fix.** While the disk is in trouble, only a save that is certainly whole counts: a file that was closed and then renamed, or a complete copy by `mv`. The job's output says so.

At first that meant the 64 MiB by which failures are excused, and a tester lost every save of two bytes with 40 MiB free. It now means under 2 MiB, or read-only, which has no test. See `test_a_whole_save_in_place…`.

**Test.** `faults/test_worker_saves.py`, `test_a_save_that_a_full_disk…`.

**Cost.** One `statvfs` for each other save, and whole ones are dropped too while the disk is nearly full. A write that fails for another reason, or on a disk that has
room again by the time the worker hears of the close, is not noticed.

**Open.** Such a write still replaces the good checkpoint. `MisjudgedSavesTest.aWriteInPlaceThatFailsOnADiskWithRoomReplacesTheGoodCheckpoint` shows it.
