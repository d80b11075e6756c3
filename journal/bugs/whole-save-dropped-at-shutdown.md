# A whole save in answer to a shutdown's TERM was dropped

Found by a tester, a model, who sent TERM to a worker and its jobs together, while each job saved in its handler.

**How it showed.** Jobs that saved by `shutil.move`, or renamed before they closed, resumed from the save before.

**Cause.** A handler saves before the watchdog's report is read, and on that report the worker dropped every save but a plain rename (t-worker-5).

**Fix.** It drops only what a death may have closed. A copy whose times or mode were set after its close had a live writer. A file that was renamed before its close is
kept if the job has saved so before with no write after the rename, and the close came within 0.3 s. A copy that still lacks its mode at the report no longer counts.

**Test.** `faults/test_worker_signals.py`, `test_a_save_in_answer_to_such_a_term…`.

**Cost.** An attempt's first save is still dropped if it is renamed before its close at that moment, as nothing tells it from half a file. A wrapper that runs `chmod` on a
killed program's file before the report is read is taken for `shutil.move`, as in worker-19.

**The `chmod` is open.** It needs no shutdown: any death of the writer will do, if its wrapper then exits by itself (`MisjudgedSavesTest.aWrappersChmodMakes…`). Going by the shell's report of that death
[dropped whole saves](last-copy-dropped-for-old-output.md), and was undone. Only a parent hears of a death, inotify merges the two events of `shutil.move` into the one of `chmod`,
and the times that it copies may fall in the same tick as its own writes.

**The first save is open, and cannot be mended.** We tried to count it as later ones are. That made `aFirstSaveThatIsRenamedBeforeItsClose…` keep its save, and `halfOfSuchASaveIsDroppedToo` keep half a file, since the worker sees
the same events of both jobs. A dropped save costs work, and half of one can cost the verdict, so the attempt was undone.
To drop it keeps the last accepted checkpoint, which half a file would replace for good.

Both cases turn on whether the process that closed the file had been killed, and the kernel has no means by which every worker could learn that:

| Means | Why not |
|---|---|
| inotify | It names no process, and gives a close by death the same event |
| fanotify | It names the process only to root outside a container. That may be a shell, which closes the file of a program that died |
| The kernel's feed of process exits | Containers do not get it. It does not say who had the file open, and at a shutdown other processes die too |

**Closed [by rule](../saves-by-rule.md).** Only a rename is a save, and one in the second before a TERM to all is dropped by rule, unacknowledged. `TerminationTest` shows it.
