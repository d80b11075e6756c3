# Under a cap, two broken machines confirm each other at once

Found by a tester, a model, who ran 200 sound jobs of 30 s under `--max-running 6`, on one sound and two broken machines of 4 slots.

**How it showed.** 184 jobs failed, and neither machine was quarantined. With one broken machine 2 failed, and with no cap none did.

**Cause.** Busy machines spoke only against one that held four failures or more, and the cap kept it below four. So each took the other's doubt for a second opinion.

**Fix.** A machine confirms no doubt while neighbouring jobs of that sweep run for the first time on a busy fleet, and none gets on well here. That ends after five pauses, unless one of its victims has passed elsewhere.
Counting any busy machine [had been rejected](cap-hides-a-broken-machine.md), since true failures under a cap would then wait for unrelated work.

The first version also counted machines in doubt as busy. On real processes two sound machines then gave 4 of 200 verdicts in two minutes. The count of busy slots lags,
so each can take its own jobs for the other's: `twoMachinesSettleAFailingSweep…` shows that stall.
It also counted neighbours that had been handed back, whose held verdicts look like running jobs. Three sound machines beside a full one then took six minutes over a capped failing sweep.

**Tests.** `BadMachineTest.twoBrokenMachinesUnderACap…`. `soundMachinesThatBothRunLongJobs…` guards against a wait between sound machines.

**Cost.** Under a cap, true failures on two machines with no recent success may [wait for a third that is full of the same sweep](capped-failures-wait-for-a-long-job.md), as they do without a cap.

**Limit.** Each broken machine still fails [its first three](cap-hides-a-broken-machine.md).

**End.** The worker no longer judges itself: see `../other-machines-judge.md`. `BrokenMachinesTest` and `TrueFailuresTest` replace `BadMachineTest`.
