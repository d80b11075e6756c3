# Jobs that waited for the waiver of a loss held up all other dependants

Found by a tester, a model, who tried the fix of [`--after-any` after a loss](after-any-waits-for-a-waiver.md), which caused it. It was in no release.

**How it showed.** 6,000 jobs were submitted one by one `--after` a sweep that waited for `waive --loss`. An unrelated dependant then started 58 s late, and 90 s after the waiver only 200 of the 6,000 had started.

**Cause.** Each question got an unjudged answer, and each answer went through all dependants of its event. Those that need a verdict stay, so the work was quadratic, and other events took turns with it.

**Fix.** A new unjudged answer takes its events from the earlier ones that are still due, since it frees all that they would. The oldest is spared: otherwise a steady stream of answers would keep any from reaching the last dependant.

**Test.** `LostRerunTest.thoseThatWaitForTheWaiverAreNotReadAgain…` counts the reads of the store. Its three cases failed without the fix.

**Cost.** No new format. While such jobs keep coming, their partition keeps going through those that wait, 200 in a tick. That ends two passes after the last.
