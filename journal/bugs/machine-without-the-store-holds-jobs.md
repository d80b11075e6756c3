# One machine that could not reach the store kept its jobs without end

Found by a model that tested the store (store-11).

**How it showed.** One of two workers lacked the mount. Jobs of 2 s still ran on it after 150 s, beside an idle machine, and it kept taking more.

**Cause.** Transfers waited for ever, as they must in an outage, and only servers tried the store.

**Fix.** After 30 s with no success, the worker looks whether it reaches the store at all, has a server try that same store, and looks again. If only it fails, a pass or an unstarted job is handed back, and a failure stands without its files. The worker then connects anew without the ability for files, until it reaches the store or an hour has passed.

**What failed.** We did not count every failed upload against the machine. A full store would then cost each job a run.

**Tests.** `TransferTest.aMachineIsCutOffOnly…`, `KeepingTest.aServerVouchesOnly…`, `StoringTest.aMachineAsksForNoJobsWithFiles…`.

**Cost.** A job behind a proxy that answers only this machine with errors still waits for it.

## A mount that hangs, and `--at-most-once`

That fix left both waiting with no bound, as its author, a model, noted.

**Cause.** A call to a hung mount never fails, so the 30 s never began. And the worker took a job for started while it fetched its inputs.

**Fix.** Once no byte has moved for that time, `Mounts` looks up a name that no cache knows. If that takes 15 s, the transfer leaves its calls behind, and the mount counts as absent. The runner says if a command was never tried,
so such a job may go elsewhere, also at a drain. A failure stands without its files, as any other does.

**Not chosen.** A time limit on each call. A sync on a crowded share can take minutes, and would then never succeed.

**What still waits.** A pass with `--at-most-once`: to give up would lose its verdict and the only copy of its files. Its machine takes no more such work, and a cancel ends the wait. So does a job on a mount that answers lookups but takes no writes.

**Tests.** `faults/test_store.py`.

**Cost.** Up to 16 threads stay in a hung mount, and one more every five minutes.
