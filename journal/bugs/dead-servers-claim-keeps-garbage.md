# A dead server's claim keeps garbage for a week

Found by a model that reviewed the checks, in what the simulation had come to excuse. **Open.** It costs only space.

**How it shows.** A server dies while it records a result or a save. If nothing needs those objects later, they stay for a week, where ten minutes are promised.

**Cause.** It is the price of [keeping files through a rollback with memory](result-read-before-its-note.md). The claim may be the only trace of a history in which that result was shown.

**Why it stays.** Servers that were rolled back, and servers that never got the report, hold the same log beside the same claim. To delete would lose a confirmed file in the first case. The test before it in `KeepingTest` takes the same steps, and needs the file kept.
A claim in the log, with a position after it, leaves the same doubt about a snapshot that falls between that and the report. So `FilesTrial` still excuses these objects, and only these.

**Test.** `KeepingTest.garbageThatADeadServerHadClaimedGoesInTenMinutes`, which is expected to fail.
