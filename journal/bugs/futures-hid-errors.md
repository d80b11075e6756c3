# An error in a hand-back was swallowed, and the worker renewed that lease for ever

flaky-2 and K20, found by a model that traced tests which fail now and then.

**How it showed.** `MachineTroubleTest` hung in 3 runs of 49, with jobs "running" on an idle worker and nothing in its log.

**Cause.** The hand-back ran inside a future's callback, which keeps what is thrown. So the worker's crash handler never heard of a class that had failed to load.

**Fix.** `Callbacks.then` runs a callback as a plain task of its thread. The hand-back, the watch for silence, the checkpoint signal and the fetch of a job's files use it.

**Test.** `anErrorInAHandBackEndsTheWorker`.
