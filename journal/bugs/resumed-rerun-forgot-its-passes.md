# A resumed rerun failed for omitting a case that it had passed

harness-2. Found by a model that tested suites' reports.

**How it showed.** A rerun passed the case that had failed, saved, and resumed with a report of the rest. The old failure stood.

**Cause.** Saves carried only failures.

**Fix.** A save also carries the passes that bear on earlier failures, and which failures those were. A failure after the save voids them. Half a line of TAP is no pass.

**Test.** `ResumedReportsTest.aRerunsPassBeforeASaveAnswersOnlyEarlierFailures`.

**Cost.** A job that owes cases reads its reports whole at each save, which grows by up to 64 KiB. Passes past that must be reported again.
