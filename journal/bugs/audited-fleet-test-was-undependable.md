# The test of the audited fleet failed by chance, and excused too much

flaky-6 to flaky-9 and K4, found by a model that traced tests which fail now and then.

**How it showed.** CI failed with "0 not greater than 0 : builds", after a `freeze` and a `kill`.

**Cause.** If a killed server took over 120 s to catch up under the load, the audit took no census, and so had no builds to judge. The slow start is [a bug of its own](outages-6.md).
The test's mark also excused any number of wrong verdicts.

**Fix.** The late recovery stays on the record. The audit then ends its load, waits again, and takes the census. The test first demands that the run finished.
It has no mark now. It accepts a wrong verdict only if the job failed by a failure on the broken machine, or by the finding that was saved there, and at most four in a sweep.

**Beside it.** The check `retries` counts a failure that was heard of late toward `flaky`. `FullDiskTest` renews its leases while it waits, and demands that every accepted job is granted once space returns.
