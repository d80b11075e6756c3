# After a timeout, no run could pass if the tool had printed `not ok - killed`

verdicts-12. Found by a model that tested verdicts.

**How it showed.** A retry that passed every case failed for lack of `killed`.

**Cause.** The servers raised all that a failed attempt had shown.

**Fix.** The worker marks what first appears after its signal, and no ending raises that. See [when it
appeared](../standing-by-appearance.md).

**Cost.** A true failure that a tool writes only on TERM may now be left out by the retry. It may not be skipped, and the timeout forbids
all new skips.

**Test.** `FailureStandingsTest.aLaterRunMustPassWhatFailedBeforeOurTermButNotWhatFailedAfterIt`, and
`OwedTest.aFailedEndingRaisesOnlyWhatCameBeforeTheSignal`.
