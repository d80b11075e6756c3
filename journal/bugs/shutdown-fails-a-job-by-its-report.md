# A shutdown failed jobs for their reports, outputs or result data

runner-3. Found by a model that tested the worker.

**How it showed.** TERM reached three tests 0.3 s before the worker. Their suites exited with 0, and failed for good.

**Cause.** A shutdown voided only results that an exit code decides. A voided one was also taken again once the reports were read.

**Fix.** `AttemptResult.mayComeOfASignal` says once which ends a shutdown voids: all but a broken limit of time or memory, and a command that never started. A void end stays void, and its job is stopped.

**Test.** `EndingsTest.onlyTheTimeFromTheCommandsEndToAShutdownSaysWhetherItCounts`, which draws 400 cases.

**Cost.** These failures are also held for a second.
