# Nothing reached the servers while an on-timeout script ran

verdicts-7. Found by a model that tested verdicts.

**How it showed.** A rerun that was cancelled 15 s after its timeout left the earlier pass standing. A case that failed 20 s before its
machine went was never heard of.

**Cause.** The readings ended with the timeout, and the verdict was left with the servers only for an upload or a finally script.

**Fix.** The readings go on until the job's processes have gone. The timeout is posted as a provisional result with `still_runs`, so that
`fail` can still cut the script short.

**Cost.** One message for each such timeout. `requeue` no longer counts a job that has timed out.

**Test.** `FailureStandingsTest.theTimeoutAndEachFailureAreToldWhileThatScriptRuns`, and
`OwedTest.aUserCanFailAJobThatHasTimedOutOnlyWhileItsCommandRuns`.
