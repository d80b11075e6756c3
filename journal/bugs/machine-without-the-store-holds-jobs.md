# One machine that could not reach the store kept its jobs without end

Found by a model that tested the store (store-11).

**How it showed.** One of two workers lacked the mount. Jobs of 2 s still ran on it after 150 s, beside an idle machine, and it kept taking more.

**Cause.** Transfers waited for ever, as they must in an outage, and only servers tried the store.

**Fix.** After 30 s with no success, the worker looks whether it reaches the store at all, has a server try that same store, and looks again. If only it fails, a pass or an unstarted job is handed back, and a failure stands without its files. The worker then connects anew without the ability for files, until it reaches the store or an hour has passed.

**What failed.** We did not count every failed upload against the machine. A full store would then cost each job a run.

**Tests.** `TransferTest.aMachineIsCutOffOnly…`, `KeepingTest.aServerVouchesOnly…`, `StoringTest.aMachineAsksForNoJobsWithFiles…`.

**Cost.** A job with `--at-most-once` still waits for its machine. So does one on a mount that hangs, or behind a proxy that answers only this machine with errors.
