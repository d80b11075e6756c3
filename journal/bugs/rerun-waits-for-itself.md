# A rerun waited for itself for ever (history-1)

Found by a model that checked records of requests against the promises.

**How it showed.** `rerun S --input in=job:S/…` was accepted and never started, nor did the gate on `S` end. The same happened through a job that was `--after-any S`.

**Cause.** A wait for a sweep includes its reruns, so a rerun adds to what older jobs wait for. No other submission can close a circle.

**Fix.** `Cycles` follows what the rerun's prerequisites still wait for, and refuses it on reaching one of its originals. An input from one other job of its own sweep is sound, and is taken.

**Test.** `SourceRunsTest.aRerunThatWouldWaitForItself…`.

**Cost.** A few more reads for a rerun with prerequisites. Two reruns that are submitted in the same moment could still wait for each other, until one is cancelled.
