# Beside a worker of f2ec0117, a pass of the failed case is put in doubt

Round 8, cases-4. Found by a model that tested the verdicts. The rule for late word caused it. Open.

**How it showed.** `crc` failed under a stalled worker, the next attempt passed it, and then the word came. The job was in doubt, where it should be flaky.

**Cause.** That worker sends neither the hashes that would clear a failure nor a trail of its passes.

**Why it is open.** The servers could go by the case's name, but a namesake in another report would then clear it. No fix was tried. It errs on the safe side, a rerun clears it, and it ends with the workers' upgrade.

**Test.** `LateWordsTest.aPassOfThatCaseStandsThoughAnEarlierWorkerTellsOfItsFailure` is expected to fail.
