# Failing one hung job hid the others

pages-1. Found by a model that tested the dashboard.

**How it showed.** Three of 80 jobs hung. After `fail` on one, the sweep was "on track" and had no stragglers.

**Cause.** The expected time is the 99th percentile of ended jobs, which in a small sweep is the longest. The stopped job's time became that.

**Fix.** Jobs that a user or a timeout stopped are left out of it.

**Cost.** One more histogram for a sweep that has such a job.

**Test.** `OutlookTest.aHungJobThatWasStoppedHidesNoOther`.
