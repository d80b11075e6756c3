# Skips elsewhere erased true failures

tally-1. Found by a model that checked records of requests against the promises.

**How it showed.** Tests failed on the one machine that had the device, and skipped themselves on another. The first was found broken, its failures were erased, and the gate passed, though no run had.

**Cause.** `Reviews.onPass` took a second run's skip for a pass. So did both counts of like work that has passed.

**Fix.** A skip refutes nothing, and is in neither count. The job then waits in no lane, while its worker hears that enough machines have tried it. So the failure stands soon, unless other jobs are passing elsewhere and may yet convict the machine. The partition ends that wait after 50 minutes.

To let the failure stand at once would be simpler. But a broken machine would then fail every test that always skips, and no rerun could clear that.

**Tests.** `ReviewsTest.aSkipElsewhereRefutesNothingAndHoldsTheFailureForAtMostAnHour`, and the next.

**Cost.** A broken machine that meets only tests which skip is not found out, and those failures need a waiver. After an erasure such a job runs once more.
