# A `late` event said that a sweep which had passed had not

callers-13. Found by a model that tested the connectors.

**How it showed.** A sweep passed just after its deadline. `ended` had `passed: true`, and then `late` had `false`.

**Cause.** `Deliveries.forecast` never set it.

**Fix.** It takes the count with reruns when it finds the sweep late.

**Tests.** `WebhooksTest.aSweepThatHasEndedLateIsLateWithItsVerdict`.

**Cost.** One count for each late sweep.
