# `--after` cancelled a job where `wait --with-reruns` passed

A lead from a model that tested queues, by reading.

**How it showed.** A rerun passed, its own rerun skipped that test, and a sibling failed it later. `wait` on the first rerun passed, and a job that came after it was cancelled.

**Cause.** Counts look only at the run that stands, which was the pass. Dependencies looked at every skip in the family.

**Fix.** From format 12 they too look only at skips that stand.

**Cost.** None.

**Test.** `OneVerdictTest.aSkipThatDoesNotStandFailsNoGate`.
