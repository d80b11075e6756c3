# A whole last save was dropped for what its job had said

Found by a tester, a model, whose jobs killed their emulator, saved by `shutil.move` and exited. No release had the bug.

**How it showed.** The jobs started again from nothing. So did one that saved whole blocks long after a test had printed "Input/output error".

**Cause.** Two guesses at half a save read all output since the save before. One took a shell's "Killed" for the death of the save's writer, and the other took any failed write for the save's.

**Fix.** The first guess is gone, since a job may as well kill its emulator just after it saves. The second reads only what may have been said since the save began, and no longer takes an I/O error,
which tests of devices often print, for a cut. Output and file events come by separate queues, so output counts as earlier only once the events have been read after it.

**Tests.** `MisjudgedSavesTest.aLastCopyCounts…` and `oldNewsOfAFullDisk…`. `aFailedWriteIsDroppedThough…` guards the order.

**Cost.** A wrapper's `chmod` on a killed writer's file [makes it count](whole-save-dropped-at-shutdown.md), as in the last release. Each read of a job's output takes one more system call.

**Still open.** A tester, a model, showed that a whole save in place, of a multiple of 512 bytes, is still dropped if the job names a full disk just before it begins: 20 of 24 jobs. a1889290 kept it.
Output and file events come by different ways, so their order is not known. The rule stays, since this repeats work, where half a save may give a wrong verdict. `MisjudgedSavesTest.aWholeSaveInPlace…` is expected to fail.

**What was tried.** Believing "No space left on device" only if the worker had seen under 1 GiB free kept 12 of 12 such saves. But a tester, a model, filled the disk for a moment between two looks, and an empty save then
replaced a whole one in 5 of 10 runs. That is the worse bug, so the change was undone.

**Closed [by rule](../saves-by-rule.md).** Only a rename is a save, and output is never read. `CheckpointFileTest` shows it.
