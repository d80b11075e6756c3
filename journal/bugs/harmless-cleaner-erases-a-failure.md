# A cleaner that took none of a job's files erased its failure

Found by a tester, a model, who ran `find -mtime +7 -delete` once, just before two suites hit an intermittent bug. No release had the bug.

**How it showed.** Both ran again, with no retries, and passed the gate. The one that had saved its failure was not even flaky.

**Cause.** Every cleaner takes the [bait of 1970](cleaners-and-passes.md#files-that-a-script-makes-as-it-runs), and any change to a folder then counted as a loss, which excuses a failure and drops a save.

**Fix.** That bait only voids a pass, which can make no verdict milder.

**Test.** `OwnFilesTest.aCleanerThatTakesNoneOfItsFilesErasesNoFailure`.

**Cost.** A suite whose files are made and taken between two looks keeps its saves, and its failure, as in the last release.
