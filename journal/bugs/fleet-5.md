Found by the models that searched 0.2.0 for bugs.

See [partition-4](partition-4.md), which has the same cause and fix.

Its test is `UnusedPermitsTest.norDoTheyKeepTheOnlyPermits`.
