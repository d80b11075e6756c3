# A whole last save was dropped for what its job had said

Found by a tester, a model, whose jobs killed their emulator, saved by `shutil.move` and exited. No release had the bug.

**How it showed.** The jobs started again from nothing. So did one that saved whole blocks long after a test had printed "Input/output error".

**Cause.** Two guesses at half a save read all output since the save before. One took a shell's "Killed" for the death of the save's writer, and the other took any failed write for the save's.

**Fix.** The first guess is gone, since a job may as well kill its emulator just after it saves. The second reads only what may have been said since the save began, and no longer takes an I/O error,
which tests of devices often print, for a cut. Output and file events come by separate queues, so output counts as earlier only once the events have been read after it.

**Tests.** `MisjudgedSavesTest.aLastCopyCounts…` and `oldNewsOfAFullDisk…`. `aFailedWriteIsDroppedThough…` guards the order.

**Cost.** A wrapper's `chmod` on a killed writer's file [makes it count](whole-save-dropped-at-shutdown.md), as in the last release. Each read of a job's output takes one more system call.

## News of another full disk

A tester, a model, showed that a whole save in place, of a multiple of 512 bytes, was still dropped if the job printed "No space left on device" just before it: 20 of 24 jobs. a1889290 kept it.
Output and file events come by different ways, so their order is not known.

**Fix.** The kernel does say how much room the save's own disk has. Those words are now believed only if it has been seen with under 1 GiB free during the attempt, or is shared.
That also keeps a save that the words follow. See `MisjudgedSavesTest.newsOfAnotherFullDisk…`; `test_a_save_that_was_cut_short…` in `faults/test_worker_saves.py` guards the other side.

**Cost.** A cut save counts if over 1 GiB was freed between the failed write and the worker's next look, which the save itself prompts, and no earlier look saw the disk short.

**Still open** on a small or shared disk, and for "Disk quota exceeded" and "File too large". A limit on size dies with its process, and an NFS server's quota does not show on its client.
A watch on the output's pipe would put both in one queue, but without byte counts, so it fails for a job that prints both before and after its save.
The rule stays there, since this repeats work, where half a save may give a wrong verdict. `MisjudgedSavesTest.aWholeSaveInPlace…` is expected to fail.
