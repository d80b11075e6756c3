# Below `timeout`, a failure after an ignored slice was erased

runner-15. Found by a model that tested the worker.

**How it showed.** A test failed 4 s after its save time. The job ran again with no retries, and passed.

**Cause.** The job was handed back whenever a saver other than the command ended, however late.

**Fix.** After an ignored signal the job runs on to its own end. A failure then stands, unless its code is that of the signal. Any save after the signal still hands the job back, as it may be a late answer.

**Test.** `CheckpointSignalTest.belowAWrapperOnlyAFailureStandsAfterAnIgnoredSlice`.

**Cost.** A handler that only exits with a failure, after the save time, now fails its job below a wrapper too.
