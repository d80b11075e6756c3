# `--after-any` waited for the waiver of a loss

Found by a tester, a model, who tried the fix of [a pass over a lost rerun](pass-over-a-lost-rerun.md), which caused it.

**How it showed.** A sweep had passed, and had `mayLackRuns`. A job that was `--after-any` it needs no pass, yet waited until somebody ran `waive --loss`.

**Cause.** A partition asks once for all its dependants of an event, and the answer was "succeeded" or "unsuccessful". `Prerequisites.decided` holds back the first while the sweep may lack runs.

**Fix.** There is a third answer, "unjudged". It frees only dependants that need no verdict, and the question stays open. A spread sweep's round with any such answer is unjudged as a whole.
It is kept, and begun again when one of those parts gives its verdict or another dependant comes. So `--after` is still decided only by a round in which every part gave a verdict at once.
`explain` names the loss only for prerequisites that must pass.

**Tests.** In `LostRerunTest`: `whatNeedsOnlyAnEndStarts…`, for one or all partitions lost, before or after the sweep's end, and `aRerunAfterTheLoss…`. All seven cases failed without the fix.

**Cost.** The entry format 7. [A question from before the upgrade](after-any-across-the-upgrade.md) was at first not asked again. The first form of the fix [took quadratic time](unjudged-answers-piled-up.md).
