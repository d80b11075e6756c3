# Self-doubt turned failed tests into clean passes

**How it showed.** Four tests that fail once, with no retries, on a new machine beside a busy one. They were handed back, ran again on the same machine, and ended as clean passes. `wait` exited with 0.

**Cause.** `Judge` hands quick failures back as `MACHINE_IN_DOUBT`, which uses no retry and marks nothing, even when the machine is never found bad.

**Fix.** `Doubts` remembers what this process handed back. If such a job passes here, that counts as one failure. Where `--retries` cover it, the result carries the new `failed_before`, and
the pass is flaky. Otherwise the worker reports the earlier failure as the result. The provisional result of a finally script follows the same rule. A machine that fails
a job during its quarantine is shown to be bad, and forgets its doubts, so its victims pass cleanly once it is mended.

**What failed.** The first version charged a retry for each hand-back. A machine whose mount came up 40 s late, on a full fleet, then failed 20 sound jobs even with three retries. Now they count as one. And if some job failed
twice here with no success between, that is taken for an outage: the passes stand, and are flaky. After an outage that is over within one round, jobs with no retries do fail, as they would with no guard at all.

**Tests.** `BadMachineTest.failuresCountAfterAll…` and `theVictimsOfAMachine…`; `LeasesTest.aPassIsFlakyIf…`.

**What is left.** A job that is handed back and then passes on *another* machine is a clean pass, though the first machine may turn out to be sound. Results are final before that is known.
Two ways out were weighed. Running each job again under the same lease, before handing it back, would overwrite the outside files that users name by epoch, and could resume from an old checkpoint. Marking
every such pass flaky marks a broken machine's victims. `BadMachineTest.failuresOnASoundMachineAreNotErasedByPassesElsewhere` shows it, and is expected to fail.

**Cost.** One new field in `CompleteRequest`. Up to 10,000 remembered failures of 1,000 characters. A failure that is reported late has only that much output, and no result data.
