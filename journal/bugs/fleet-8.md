# A worker whose token was revoked during a job never exited

Found by the models that searched 0.2.0 for bugs.

**How it showed.** It was still there a minute after its only job ended, so its machine was paid for.

**Cause.** It exited on a refusal only with no claims, and a result that cannot be delivered keeps its claim.

**Fix.** It exits with 3 once no job runs and it has been refused for a whole lease. It does not stop running jobs: one server that is behind on tokens, beside an outage of the others, looks the same.

**Test.** The worker's `FailoverTest.aRefusedWorkerLetsItsJobEndAndThenGivesUp`.

**Cost.** None.
