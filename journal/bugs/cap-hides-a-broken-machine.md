# Under a small cap, a broken machine failed 23 sound jobs

It was left as a limit of [an earlier fix](broken-machine-fails-sound-jobs.md), for what a tester, a model, had found. Partly open.

**How it showed.** Under `--max-running 1`, a broken machine beside an idle, sound one failed job after job until the 24th. If it also ran a long job of another sweep, it was never caught.

**Cause.** A held verdict keeps its place under the cap, so each must stand before the next job comes. Such a streak was doubted only from 24, or if its neighbours passed. Any running job ended the streak.

**Fix.** A streak is doubted from its fourth job if another machine could run it. Only a success, or a running job of the same sweep, ends it.
A machine on which other jobs get on well offers that fourth job once, and waits only from the 24th, as it does without a cap.

**Tests.** `BadMachineTest.aBrokenMachineIsCaughtThoughACap…`, `aBrokenMachineUnderACap…` and `someTrueFailuresAmongPasses…`.

At first retries counted too, so a small sweep that failed everywhere ran more often than its `--retries` say. `WorkerProcessTest.aSmallFailingSweep…` caught that in one run of CI.
Only a job that has not failed before now raises the doubt: `BadMachineTest.retriesThatCome…`.
That process test could still fail by chance, since first attempts that come slowly look just like a cap, and four quick failures beside a machine that is slow to start its own look like a broken one.
Both doubts are meant, so the test was wrong. It now counts exactly for three jobs, which are never doubted. For ten, `aFailingSweepRunsAJobBeyond…` allows only extra runs that are on record as doubts.

**Cost.** One of four true failures in a row may run twice. On a machine with no recent success, they wait for a full machine [as uncapped ones do](leases-5.md).

**Still open.** The first three stand. If the machine had a recent success and no other takes the fourth during one pause, 23 do. `aMachineThatBreaksAfterGoodWork…` is expected to fail.

| Way out | Why not |
|---|---|
| Doubt the first failure | It looks just like one test's true failure. If that test then passed elsewhere, the sweep would pass, and a false pass is the worse harm |
| Always wait from the fourth | Four failing tests in a row would stop a sound bench for as long as the other is full |
| [Excuse a sweep only on better evidence](mostly-failing-sweep-excuses-a-broken-machine.md) | These verdicts stand before any other machine is asked. Until the 21st, the worker sees the same as in `someTrueFailuresAmongPasses…`, which must not wait |

**End.** The worker no longer judges itself: see `../other-machines-judge.md`. `BrokenMachinesTest` and `TrueFailuresTest` replace `BadMachineTest`.
