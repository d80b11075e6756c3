See [partition-4](partition-4.md), which has the same cause and fix.

Its test is `UnusedPermitsTest.norDoTheyKeepTheOnlyPermits`.
