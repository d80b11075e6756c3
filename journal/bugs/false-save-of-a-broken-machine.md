# A broken machine's false finding is saved

A suite saves a test's failure that came of its machine, and exits later. Every second run resumes from that save, and so repeats the failure.

**Fix.** Such a machine was never found, and failed 12 of 24 suites. After five failures in a row it now keeps like jobs' saves to itself until they outlast those failures.
With four slots it failed 8 of 48, and was then quarantined. `squall failures` names those eight.

**Why the rest stays.** Promise 3 forbids a run from an older checkpoint. To hold back every save on every machine would lose that work at each reclaim without notice.

That is now [a stated limit](../../docs/guarantees.md#failures-and-broken-machines).

**The machine could still go unfound.** A job that had passed elsewhere returned with that run's save, passed, and so vouched for it. [A second run now keeps its saves](../other-machines-judge.md#what-counts-as-evidence).

**Tests.** Three in `faults/test_worker_blame.py`.
