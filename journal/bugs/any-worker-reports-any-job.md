# A worker's token could report a job that another machine ran

inherited-40. Found by a model that tried the known issues.

**How it showed.** A call with the fleet's token and the epoch 1 passed a job that another machine was running, and its record named the true holder.

**Cause.** An ID and an epoch were the whole proof of a lease, and most epochs are 1.

**Fix.** A worker draws a secret, and sends it on each of its streams. The partition keeps it with the lease, and takes saves, results, releases and steps of a provisional failure only with it.
The token would not do, as a fleet shares one, and nor would the hello's `instance`, which readers see. A renewal needs none, since it only keeps the true holder's lease.

**Tests.** `HoldersTest`, and `test_escapes`: `test_only_the_machine_that_runs_a_job_can_report_its_result`.

**Cost.** Four bytes for each lease, save and result. Leases of plain calls have no secret, since the interface fixes their fields. A stolen token can still lease a waiting job and pass it.
