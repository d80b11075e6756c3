# Flaky tests convict a sound machine

Seeds 92000263, 92000734 and 92000798, of 2,000, passed a test that had failed on a sound machine. A few flaky tests went to and fro, with no like work left to vouch
for that machine. By chance they failed there and passed elsewhere eight times, so its failures were erased.

**Fix.** Only relapses count, it takes 16, and those of unlike work do not add up on a machine that passes some. [The odds](../other-machines-judge.md#what-counts-as-evidence).

**Tests.** `TrueFailuresTest.fifteenUnluckyRelapsesConvictNoMachine` and `relapsesOfUnlikeWork…`.
