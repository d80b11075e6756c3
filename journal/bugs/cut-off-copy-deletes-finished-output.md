# A stale copy that gets TERM can still delete the finished output

Found by a model that tested the latest fixes (sent-3). **Open.** It is the rest of [this bug](stale-copy-deleted-finished-output.md).

**How it showed.** A machine lost the servers but not the shared disk. Its `make` job passed elsewhere. Then its worker was shut down, or the copy timed out, and `make` deleted the finished target.

**Cause.** Grace is withheld only once the servers have said that a later attempt was granted. From reading, a copy also gets TERM if a refused checkpoint is
the first that its worker hears of the loss, or if its job was cancelled and the work was submitted anew.

**What was tried.** KILL without that word [gave a false pass](killed-copy-left-half-a-target.md). A worker that is out of touch cannot tell a cut from an outage,
in which no other attempt runs. A deleted file is at least noticed.

**Test.** `ReportingTest.norMayOneWhoseWorkerIsCutOffAndShutDown`, which is expected to fail.
