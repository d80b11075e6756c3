# A sound retry fails if its report is named by some forms of the time

Round 8, cases-3. Found by a model that tested the verdicts. The fix for `board-7100.xml` and `board-7200.xml` caused it. Partly open.

**How it showed.** No retry cleared a failure in a report named by `2027-01-10T18-59-50-177Z`, `20270110_185950_123456`, `270110-185950`, `18-59-50` or `185950`.

**Cause.** Any number that is not surely a time now counts as part of a report's name.

**Fix.** A fraction of a second may follow `-`, `_` or `,` if a `Z` ends it. That mends the first form.

**Still open.** To take any three, six or nine digits after the seconds would let `20270110-093512-720` clear a failure in `20270110-093000-710`, which is a false pass. A board's number looks just like the other forms too, so they fail by name.

**Test.** Two rows of `ClearingTest.onlyAPassOfWhatFailedClearsIt`. `aReportMayBeNamedByAnyFormOfTheTime` is expected to fail.
