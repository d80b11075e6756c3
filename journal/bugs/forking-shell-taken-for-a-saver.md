# A shell with no handler could be taken for a saver, and killed by its slice's signal

Found by one failed run of `FailureStandingsTest.norDoesItUnmaskASecret`, on a crowded machine.

**How it showed.** A shell that polled in a loop was taken for a saver, though it had no handler. Its attempt ended early, so its job would have run again.

**Cause,** from reading. `dash` blocks all signals for a moment at each fork. The worker read its mask twice: first it blocked USR1, and then it no longer blocked all.

**Fix.** One reading answers both questions.

**Cost.** None.

**Test.** None. 5,000 searches beside a shell that forks without pause did not repeat it in three runs, so the cause is not proven.
