# Self-doubt turned failed tests into clean passes

Found by the models that searched 0.2.0 for bugs.

**How it showed.** Four tests that fail once, with no retries, on a new machine beside a busy one. They were handed back, ran again on the same machine, and ended as clean passes. `wait` exited with 0.

**Cause.** `Judge` hands quick failures back as `MACHINE_IN_DOUBT`, which uses no retry and marks nothing, even when the machine is never found bad.

**Fix.** The servers note each `MACHINE_IN_DOUBT` release whose command failed, in its attempt, and a later pass on any machine is flaky. The last such attempt stays among the 20 that are
kept, so this needs nothing of the worker that passes. A release now carries its exit code, so that a pass whose folder was removed, or a code in `--skip-on` or `--retry-on`, marks nothing.

`Doubts` also remembers what this process handed back. If such a job passes here, that counts as one failure, and where `--retries` do not cover it the worker reports the earlier failure as the
result. The provisional result of a finally script follows the same rule. A machine that fails a job during its quarantine forgets its doubts, so its victims pass once it is mended.

**What failed.** The first version charged a retry for each hand-back. A machine whose mount came up 40 s late, on a full fleet, then failed 20 sound jobs even with three retries. Now they count as one. And if some job failed
twice here with no success between, that is taken for an outage: the passes stand, and are flaky. After an outage that is over within one round, jobs with no retries do fail, as they would with no guard at all.

We looked for evidence that would clear a broken machine's victims, and found none. A quarantine is no such evidence: four tests that fail only the first time put a sound machine into one.
Nor is a failed try during it, which a fifth such test supplies. And the victims' results are final before more is known. Running each job again under the same lease would overwrite the outside files
that users name by epoch. So only trouble that the job cannot have caused, such as a disk that was full before it, leaves a pass unmarked.

**Tests.** `faults/test_worker_blame.py`, `LeasesTest.aFailureInDoubt…`, `BadMachineTest.failuresCountAfterAll…` and `FailuresTest.aFailureThatWasHandedBack…`. Two tests asked that a broken
machine's victims pass unmarked. They now ask that they pass, and `WorkerProcessTest` that exactly those are flaky.

**Cost.** A broken machine makes a few dozen jobs flaky each time that it is tried, and so does a job that fills a disk to its neighbours. One new field in `ReleaseRequest`, and one in `Attempt`. Up to 10,000 remembered failures of 1,000 characters. A failure that is reported late has only that much output, and no result data.
