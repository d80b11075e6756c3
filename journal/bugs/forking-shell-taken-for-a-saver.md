# A shell with no handler could be taken for a saver, and killed by its slice's signal

Found by one failed run of `FailureStandingsTest.norDoesItUnmaskASecret`, on a crowded machine.

**How it showed.** A shell that polled in a loop got USR1, though it had no handler. It died, so its job would have run again.

**Cause.** `dash` blocks all signals for a moment at each fork. The worker read its mask twice: first it blocked USR1, and then it no longer blocked all.

**Fix.** One reading answers both questions.

**Cost.** None.

**Test.** `CheckpointSignalTest.aShellThatBlocksAllSignalsAtEachForkIsNeverTakenForASaver`. Without the fix it fails only by chance.
