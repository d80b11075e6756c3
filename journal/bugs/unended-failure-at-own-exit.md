# A last `not ok` with no line end was dropped at the suite's own exit

cases-8. Found by a model that tested verdicts and late word. The fix for half lines (verdicts-14) had caused it.

**How it showed.** A suite whose plan comes last printed `not ok 2 - crc` with no line end, and exited with 1. Its retry left `crc` out, and passed.

**Cause.** The line is cut, since it may be half a name. The crash that is owed in its place asked for a new pass only after an unmet plan.

**Fix.** A line that is cut after the suite's own exit counts as an unmet plan. To owe the case by name would bring back the half name that no run can pass.

**Cost.** Any new pass clears it, and not only one of that case.

**Test.** `FailureStandingsTest.afterItsOwnExitTheNextRunMustGetPastThatLine`.
