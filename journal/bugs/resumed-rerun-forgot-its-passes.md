# A resumed rerun failed for omitting a case that it had passed

harness-2. Found by a model that tested suites' reports.

**How it showed.** A rerun passed the case that had failed, saved, and resumed with a report of the rest. The old failure stood.

**Cause.** Saves carried only failures.

**Fix.** A save also carries the passes that bear on earlier failures, and which failures those were. A failure after the save voids them. Half a line of TAP is no pass.

**Test.** `ResumedReportsTest.aRerunsPassBeforeASaveAnswersOnlyEarlierFailures`.

**Cost.** A job that owes cases reads its reports whole at each save, which grows by up to 768 KiB.

**At first** it held 64 KiB and dropped the rest, so a rerun that owed over about 1,000 cases still failed. They are now compressed, and a save with more than fit does not count, which costs work and no verdict. `soDoThousandsOfPasses` shows it.
