# A failing sweep with a few flaky jobs is slow beside a full machine

Found by a fixer, a model, who measured a change to `Judge` on simulated time. Open, and new since f32f5017. It has not been tried on real processes.

**How it shows.** Of 200 jobs, 19 in 20 fail at once, and the rest fail only at their first try. Two sound machines run them beside a full third. The verdicts took 26 minutes in place of one, and 42 in the worst mix.
Those mixes were not kept. Of 64 others, one took 235 s where f32f5017 takes 57, and none lost over four minutes.
With no flaky job, sweeps on machines of up to four slots took 6 to 26 minutes in both versions, which is [the older wait](idle-machines-wait-for-each-other.md).

**Cause.** A flaky job that one machine hands back passes on the other, just as a broken machine's victim would. If no job of the sweep has passed on the first (`Passes`), it is no longer excused
when its other victims fail elsewhere. It then meets [the wait of five pauses](idle-machines-wait-for-each-other.md).

**Why it stays.** That rule keeps [a mostly failing sweep from excusing a broken machine](mostly-failing-sweep-excuses-a-broken-machine.md), which failed about 40 of 50 sound jobs. A late verdict is the lesser harm.
The weaker rules that were tried are listed there.

**To avoid it.** Free a slot on the full machine, or add a worker.

**Test.** `BadMachineTest.aFewFlakyJobs…` has the mix of 235 s, and is expected to fail. It also checks that every true failure gets its verdict in the end.

**End.** The worker no longer judges itself: see `../other-machines-judge.md`. `BrokenMachinesTest` and `TrueFailuresTest` replace `BadMachineTest`.
