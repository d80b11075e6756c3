# After an ignored slice, a failed case did not stand if its tool exited with 0

verdicts-4. Found by a model that tested verdicts.

**How it showed.** A case failed 12 s after the signal. The job ran again with no retry, and passed.

**Cause.** The exit was judged before the reports were read, and the job counted as signalled for the rest of its attempt, even if no signal
had been sent.

**Fix.** The signal is noted as it is sent, and forgotten once it has been ignored. After such a signal, an exit with 0 is the job's own end
if its reports show a failed case.

**Cost.** None.

**Test.** `FailureStandingsTest.afterAnIgnoredSignalAFailedCaseFailsTheJobWhateverItsExitCode` and the test after it.
