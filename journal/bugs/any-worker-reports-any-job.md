# A worker's token can report a job that another machine runs

inherited-40. Found by a model that tried the known issues. **Open.**

**How it shows.** A call with the fleet's token and the epoch 1 passes a job that another machine is running, and its record names the true holder.

**Cause.** An ID and an epoch are the whole proof of a lease, and most epochs are 1.

**Why it stays.** A secret for each lease would close this call, so a fix is possible. But the same token can lease any waiting job and pass it, so a stolen one would still decide a release. Workers of one's own would all have to change.

**Test.** `test_escapes`: `test_only_the_machine_that_runs_a_job_can_report_its_result`, which is expected to fail.

**Checked** by a model that reviewed the checks. It stands for a stolen token, but not for this call. The secret could be asked only of leases whose worker declares that it sends one, so no worker would have to change. That is left to try.
