# A sweep that mostly fails excuses a broken machine

Found by a tester, a model, who ran 200 tests on a sound and a broken machine of 16 slots each. Three in four truly failed at once, and the others passed in 6 s. Mended, but for sweeps with very few passes.

**How it showed.** The broken machine failed about 40 of the 50 sound jobs. With half failing, it failed none.

**Cause.** The sound machine held 24 failures before its first pass, and handed them back. The broken one failed those too, and took that to excuse the sweep for a minute.
But a broken machine fails another's victims whatever they are, so that says nothing about it.

**Fix.** Failing another machine's victim settles that job alone. A sweep is excused only when this machine's own victims fail elsewhere, or no other machine could run them.
Once one of its victims has passed elsewhere, not even that excuses a machine on which no job of the sweep has passed (`Passes`), unless the victims came back three times first.
Without that exception, two sound machines beside a full third would wait out five pauses for each 24 jobs of a flaky sweep.

**Tests.** `BadMachineTest.trueFailuresThatASoundMachineHandsBack…`.

**Measured** on simulated time, over 2,556 mixes of fleet, slots, share of passes, run time and cap, each with 200 jobs.

| Machines | Sound jobs failed before | After |
|---|---|---|
| One sound, one broken | 1,198 | 127 |
| Three sound, one broken | 619 | 5 |
| One sound, two broken | 1,727 | 629 |
| The same three, under a cap | 1,079, 123 and 2,026 | 725, 129 and 939 |

These are from before the last small change, to [which neighbours count](broken-machines-agree-under-a-cap.md). Six mixes got worse by more than three jobs, and by at most 12.

| Tried | Why not |
|---|---|
| Keep the old excuse unless neighbours have passed or still run | Both machines may pause before either has drawn a sound job: 520 in place of 127 |
| No memory, and no excuse in a round in which any victim passed | One round of 24 without a pass is enough: 494 |
| Revoke an excuse when others pass | A broken machine fails hundreds of jobs before one slow pass |

**Cost.** With no broken machine, those sweeps ran 1 to 9% more attempts. One that fails everywhere gets its last verdict some seconds later, and on machines of one slot, whose failures take seconds, it may take half as long again.
A sweep in which 19 jobs of 20 fail and the rest are flaky can keep a sound machine from its excuse. Beside a full third machine it then meets [the wait of five pauses](idle-machines-wait-for-each-other.md): [26 minutes in place of one, and at worst 42](flaky-jobs-slow-a-failing-sweep.md).

**Still open.** If the first victims of a broken machine all truly fail, it is excused, and fails the sound jobs behind them. Up to there it has seen just what a sound machine sees of a sweep that fails everywhere,
so only running every failure twice would tell them apart. `BadMachineTest.aBlockOfTrueFailures…` is expected to fail.

**End.** The worker no longer judges itself: see `../other-machines-judge.md`. `BrokenMachinesTest` and `TrueFailuresTest` replace `BadMachineTest`.
