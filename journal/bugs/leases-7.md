# Grants that never arrived made suspects

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A worker behind a wrong MTU was granted 16 jobs three times and heard of none. A sound machine then ran them one at a time.

**Cause.** Below three losses, a lease that was never renewed counted as a loss.

**Fix.** From entry format 4, an unrenewed lease does not count if that worker's name has lost the job before, and such a worker renews before it starts the job. Counting only renewed leases from the first loss on was
ruled out: workers that follow the released protocol start at once, so a job that kills a machine in a second would never be counted.

**Tests.** `LeasesTest.grantsThatNeverReachOneWorker…`, `LossesTest.aJobThatThisNameHasLost…`. `aSuspectIsChargedOnly…` now gives its five machines five names.

**Cost.** A round trip before such a start. Three different deaf workers in a row still make a suspect, which only slows it.
