# A failure was hidden by the result of a rerun that had ended before it

Found by a tester, a model, who reran one test twice at once. The second rerun passed, or failed and was waived. The first then failed, and `wait --with-reruns` exited with 0.

**Cause.** `Fold` ordered results by when their sweeps were submitted. It waited for the slow run, and then ignored it.

**Fix.** When a job fails, its partition notes which newer sweeps of its family already have a result at its index, and the failure stands over those. The log gives that order,
and no clock does. Exports have it as the result's `failedAfter`. A rule that no waived run stands for an unwaived failure was rejected: it would have failed the gate of anybody who waives just the last rerun.

**Tests.** `GateTest.aFailureCountsIfItComesAfterTheResultOfALaterRerun` and `OneJobTest`. `aRunThatHasNotEndedIsWaitedForThoughALaterOnePassed` had asserted the old rule.
At first exports lacked the new field, and passed what the cluster failed. A tester, a model, found that; `JsonLayoutTest` shows it.
A command from before the field still drops it, and its file passed too. If no result of an export has the field, the ends of the attempts now give the order: see `OlderExportsTest`.
So an export of an earlier release may fail what its cluster wrongly passed. The older command itself still reads such a file wrongly.

**Cost.** The entry format 5; failures from before it keep their old order. A job that hangs, is rerun with success and then times out now fails the gate: cancel it, or rerun it again.
A pass that comes late still does not clear the failure of a newer rerun.

At first each failure read all its family's sweeps, which took 20 ms with 4,000 reruns. A tester, a model, measured that. A partition now remembers the range of indexes of each member
of the family that last had a failure, and reads only those that may have the job. See `FamiliesTest`. A failure still reads them all after a rerun is added, or a failure in another family.

A [lost rerun](pass-over-a-lost-rerun.md) between the two replaced the failure, and the newest one's earlier pass replaced that. A tester, a model, saw it by reading. A lost run now stands over whatever
the run that it replaced stood over, so the test counts as cancelled until it is run again. See `LostRerunTest.aLostRerunDoesNotLet…`.
