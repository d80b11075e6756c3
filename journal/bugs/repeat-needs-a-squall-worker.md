# A retry never went to a worker that makes plain calls

tally-6. Found by a model that checked records of requests against the promises.

**How it showed.** Jobs with a retry saved and failed on a `squall worker`, which left. They stayed queued beside an idle worker of plain calls.

**Cause.** Such a job repeats its try to get its save back, and that lease was kept for workers that give second runs.

**Fix.** Once all its failures stand, a run judges no machine, so any worker may have it (`Eligibility`). If another failure uses the last retry meanwhile, the job fails at once. To start the retry after a minute without the save would have cost it that save on any full fleet.

**Tests.** `GateTest.aPlainWorkerRunsTheRetryOfAFailureWhoseSaveWasWithheld`.

**Cost.** None.
