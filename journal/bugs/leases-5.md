# A failing sweep gets few verdicts while the other machines are full

Found by the models that searched 0.2.0 for bugs. Open: a fix was built, and undone.

**How it shows.** 200 runs of `false` on one free machine, beside one that is full of long work: 42 have verdicts after 14 minutes, and jobs behind them wait.

**Cause.** `Judge` doubts each new group of 24 afresh, with pauses of up to five minutes.

**What failed.** After three pauses with no second opinion, and with no job of the sweep seen to get on anywhere, the worker reported 240 failures on its own word, and twice as many in each further round.
That ended the wait. But a broken machine that alone has room gives exactly the same evidence, and it then failed 240 sound jobs after 21 s, where it had failed 24 in six minutes. A tester saw it do so even while the sweep ran well elsewhere, since its sample missed those jobs. False verdicts are worse than late ones.

**What is left to try.** A job of another sweep that passes here tells the two apart, and would not wait behind this one. For that the worker must be able to refuse one sweep and take others, which the `Work` stream cannot say.

**Tests.** `faults/test_worker_blame.py` shows the bug. `BadMachineTest.aMachineThatBreaksAsASweepBegins…` fails with the fix that was undone.
`aBrokenMachineThatAloneHasRoomForTenMinutesFailsSoundJobs` shows the false failures that remain once the pauses are over.
