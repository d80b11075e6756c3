# A finally script that rebooted its machine failed a pass

runner-14. Found by a model that tested the worker.

**How it showed.** `true` failed in its seventh attempt, for having stopped its worker six times.

**Cause.** A pass's script started within the second in which a shutdown voids the exit.

**Fix.** Every script waits for that second, and for the servers to have the verdict.

**Test.** `EndingsTest.aFinallyScriptThatTakesItsMachineDownAtOnceChangesNoPass`.

**Cost.** A passing job with a finally script holds its slots for a second more.
