# A failing sweep gets few verdicts while the other machines are full

Open.

**How it shows.** 200 runs of `false` on one free machine, beside one that is full of long work: 42 have verdicts after 14 minutes, and jobs behind them wait.

**Cause.** `Judge` doubts each new group of 24 afresh, with pauses of up to five minutes.

**What was weighed.** Excusing the sweep once one group has used up its doubts is a few lines, but a broken machine on a full fleet looks the same, and would then fail the whole sweep. That is worse than the delay.
What tells the two apart is a job of another sweep that passes here. So the worker must be able to refuse one sweep and take others, which the `Work` stream cannot say yet.
