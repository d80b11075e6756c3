# `--after-any` waits for the waiver of a loss

Open. Found by a tester, a model, who tried the fix of [a pass over a lost rerun](pass-over-a-lost-rerun.md), which caused it.

**How it shows.** A sweep has passed, and has `mayLackRuns`. A job that is `--after-any` it needs no pass, yet waits until somebody runs `waive --loss`.
`explain` said only "It waits for S to end", though S had ended.

**Cause.** A partition asks once for all its dependants of an event, and the answer is "succeeded" or "unsuccessful". `Prerequisites.decided` holds back the first while the sweep may lack runs.
It does not know what kind of dependant has asked.

**Why it is open.** "Unsuccessful" would cancel those that are `--after` the sweep, for good, and "succeeded" would start them. So it takes a third answer, after which the question stays open,
and a spread sweep's rounds must begin again at the waiver. That was not tried: a slip there would start a job on a false pass, where today one only waits.

**What changed.** `explain` names the loss and the command for any job or sweep that waits for such a sweep. That costs it a read of those sweeps, for which it waits at most a second.

**Tests.** In `LostRerunTest`: `whatNeedsOnlyAnEndStartsWithoutTheWaiver` is expected to fail, and `explainNamesTheLossThatADependantWaitsFor` passes.
