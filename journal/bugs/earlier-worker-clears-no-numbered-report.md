# An earlier worker clears no failure that a newer one found in a numbered report

Round 8, the other direction of cases-2. Found by a model that tested the verdicts. The fix for `board-7100.xml` and `board-7200.xml` caused it. Open.

**How it showed.** A case in `board-7100.tap` failed on a new worker. Its rerun passed the case on a worker of f2ec0117, and failed for a report "which this run has not written".

**Cause.** The failure names `board-7100.tap`, and the earlier worker calls its own report `board-#.tap`.

**Why it is open.** No fix was tried. To send the old name would let that worker clear the failure with another board's pass, which is worse. The servers should instead keep such a job from such a worker, and there was no time to test a change to placement. It ends when the workers are upgraded.

**Test.** `ClearingTest.anEarlierWorkerKnowsTheNumberedReportOfAFailure` is expected to fail. It compares the names, and runs no earlier worker.
