# A skip erased a failure

Found by a tester, a model, whose tests failed on the one machine with their board. It handed them back in doubt, they skipped themselves on another, and `wait` exited with 0.
The bench was quarantined, since they had "passed elsewhere". A failure that `--retries` covered was erased by a skip in the same way.

**Cause.** A skip was a success, whatever came before it, both to the partition and to a worker that weighed its evidence.

**Fix.** From the entry format 5, a skip code after a failure is one more failure, and its output ends with the earlier one's. To a worker, a job that ended with a skip code says nothing.
To count it as failed would let a broken machine excuse itself, and fail the rest of the sweep.

**Tests.** `LeasesTest.aSkipDoesNotEraseAFailure`, and `BadMachineTest.victimsThatSkipThemselves…`.

**Cost.** A broken machine's victim that would have skipped itself anywhere now fails. The two cannot be told apart, and a rerun does not clear it: waive it.

**A machine that lacks the program.** At first that counted as a failure too, and 14 of 100 tests that had only ever skipped themselves failed. A tester, a model, found that.
Nothing ran there, so the worker now hands such a job back as one that did not fail: a later skip stands, and a later pass is not flaky, as after a failed setup.
A worker of an earlier release still reports a failure. See `VerdictsTest.aTestMaySkipItself…`.
