# A sweep that mostly fails excuses a broken machine

Found by a tester, a model, who ran 200 tests on a sound and a broken machine of 16 slots each. Three in four truly failed at once, and the others passed in 6 s. Open.

**How it shows.** The broken machine fails about 40 of the 50 sound jobs. With half failing, it fails none.

**Cause.** The sound machine holds 24 failures before its first pass, and hands them back. The broken one fails those too, which counts as a second opinion and excuses the sweep for a minute.
Unlike [the other way to an excuse](quick-failures-outrun-passes.md), this one does not wait for victims that run elsewhere.

**Not tried.** It could wait for them. But the same rule lets two sound machines [settle a failing sweep](idle-machines-wait-for-each-other.md), so a change risks leaving such sweeps without verdicts.

**Test.** `BadMachineTest.trueFailuresThatASoundMachineHandsBack…` is expected to fail.
