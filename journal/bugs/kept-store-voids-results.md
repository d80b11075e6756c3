# `store set --only` voided results whose store it kept

answers-7, found by a model that tried to break [an earlier fix](report-outlives-its-store.md).

**How it showed.** Nobody had copied the old store, so it was still read. Yet a pass that had uploaded there did not count, and a failure lost its files.

**Cause.** One number said which uploads were too old, whatever had become of their place.

**Fix.** An upload counts while its place is still where it was made, and in the same turn.

**Test.** `LateReportsTest.whatWentToAStoreThatIsKeptCounts`.

**Cost.** None. A report whose store was copied and then given up is still voided, since nothing shows that the copy has its files.
