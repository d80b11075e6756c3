# A pass that ended last did not count, if its run was submitted first (history-2)

Found by a model that checked records of requests against the promises.

**How it showed.** Of two reruns, the newer failed and the older then passed. The test counted as failed, and its dependant was cancelled.

**Cause.** [Only failures were placed in time](late-failure-of-an-older-run.md).

**Fix.** Passes are placed too, in the same `failedAfter`, so exports carry it and older commands fold it rightly. Of a pass and a failure in one entry, an older pass does not count as the later.
A suite's pass must still have been held to that failure's cases.

**Tests.** `RunsInAnyOrderTest` and `GateTest.aPassCountsIfItComesAfterTheFailureOfALaterRerun`.

**Cost.** The entry format 10. An entry with passes in a sweep that has reruns looks up that family, as one with failures did.
