# A broken machine that is not judged fails sound jobs

Only a machine that is shown to be broken has its failures erased. They stand where that cannot be shown. Seen on real workers with four slots:

| The machine | Sound jobs failed |
|---|---|
| Leaves, or is drained, while its failures wait | 8 and 13 of 30 |
| Is broken for two seconds | 13 of 100 |
| Has only workers of 0.3.0 beside it, which get no second runs | 48 of 60 |

The same goes for a machine that breaks after a pass while other work keeps all the rest full, and for its first four failures of over a minute.

**Fix.** A long failure waits 10 s for others, if like work runs beside it, so those that come together are all in doubt.
[No rule can mend the rest](../other-machines-judge.md#what-no-rule-can-mend), which is a stated limit.

**Tests.** `BrokenMachinesTest.longFailuresThatComeTogetherAreAllInDoubt` and `theFailuresOfAMachineThatLeavesUnjudgedStand`.
