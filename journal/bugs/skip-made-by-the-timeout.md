# A skip that our TERM had caused let the retry skip the case that hung

verdicts-11. Found by a model that tested verdicts.

**How it showed.** A tool listed its running case as skipped on TERM. The retry skipped it, and passed.

**Cause.** The skips that a crash allows were taken from the reading after the TERM.

**Fix.** For a timeout or `fail`, they come from a reading before the on-timeout script and the TERM.

**Cost.** That TERM waits up to a second for the reading. A tool that lists its usual skips only on TERM now needs `--may-skip`, as pytest
always did.

**Test.** `FailureStandingsTest.itMayRepeatOnlyTheSkipsFromBeforeThatTerm`.
