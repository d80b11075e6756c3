# A sweep's true failures excused a broken machine

Found by a tester, a model, who ran 200 tests on a sound and a broken machine. One in four truly failed at once, and the others passed in 6 s.

**How it showed.** The broken machine failed 118 of the 150 sound jobs, and was never quarantined.

**Cause.** Three victims that failed elsewhere excused the sweep. Failures were quick and passes slow, so those three always came first.

**Fix.** The machine waits until none of its victims is running, and is not excused if three have passed.

**Test.** `BadMachineTest.trueFailuresAmongSlowPasses…`.

**Cost.** A pause lasts while victims run elsewhere, up to five minutes. If a third or more of them fail and others pass, the machine is neither excused nor quarantined, and hands back its next failures too.

**Limit.** If a block of a sweep truly fails and the rest is sound, the excuse that the block earns covers the rest for a minute.
