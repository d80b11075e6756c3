# A gate passed when a rerun was cancelled just after a case had failed

verdicts-8. Found by a model that tested verdicts.

**How it showed.** A waiting `wait --with-reruns` exited with 0, and a step with `--after` ran. Seconds later the same gate failed.

**Cause.** The cancel let the earlier pass stand at once, and the worker's word came afterwards.

**Fix.** Such a pass waits for that worker, or for the end of its lease. [One verdict](../one-verdict.md) has the options.

**Cost.** After a cancel, the gate takes up to a renewal longer. It takes up to a lease if the worker is gone, or is of an earlier release and has no output to send.

**Test.** `OneVerdictTest.aPassWaitsForTheLastWordsOfACancelledRerun`, and `LastWordsTest`.
