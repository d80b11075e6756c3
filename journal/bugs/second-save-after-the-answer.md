# A second save was taken for the answer to a checkpoint signal

runner-2. Found by a model that tested the worker.

**How it showed.** A handler saved and called `sys.exit`. unittest took that for a test's error and saved again. 8 of 8 sound suites failed after a reclaim.

**Cause.** The worker read only the newest file, however many renames had come since the signal.

**Fix.** It counts the renames, after the read too, and drops the save if there were two. The first is read with no rest. The kernel merges like events that follow each other, so the worker also watches the old checkpoint and the folders that drafts come from, whose events keep two renames apart. A job's first two saves can still merge if both drafts lie in a subfolder.

**What went wrong first.** With only that, a model that tested the fix saw 8 of 8 jobs lose all their progress: a handler saved, and a `finally` block saved again. So the kernel now stops the saver at each new name in the checkpoint's folder (`F_NOTIFY`, with `STOP` as its signal), and the worker reads the file before it lets that go on.

**Tests.** `CheckpointSignalTest.aSaverCannotReplaceItsAnswer` and `CheckpointSignalTest.aSaveAfterTheAnswerNeverCounts`.

**Cost.** An answer takes up to 40 ms longer. If another process than the saver saves twice, the job may resume from the save before its answer, and its output says so.

**Behind a wrapper.** A wrapper that traps the signal and passes it on is taken for the saver, so only it was stopped. Its program saved twice, and 4 of 4 jobs lost both saves.
The kernel now stops the saver's whole process group, which leaves that cost only to a process in another group.
