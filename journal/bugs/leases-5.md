# A failing sweep gets few verdicts while the other machines are full

Found by the models that searched 0.2.0 for bugs.

**How it shows.** 200 runs of `false` on one free machine, beside one that is full of long work: 42 have verdicts after 14 minutes, and jobs behind them wait.

**Cause.** `Judge` doubts each new group of 24 afresh, with pauses of up to five minutes.

**Fix.** When three pauses in a row have brought no second opinion (21 s), or five on a machine with no success in ten minutes (341 s), the worker reads a sample of the sweep. Unless one of its jobs
runs or has passed, there or here, it reports 240 more failures at once, and twice as many after each further round. For that sweep it is as good as the fleet's only machine, which never doubts itself.

**What was weighed.** A broken machine that alone has room gives exactly the same evidence, so every bound on the delay is paid for in false failures. The allowance keeps those in proportion to the time that
other machines had to show better. Refusing one sweep and taking others would not give verdicts either, and small sweeps share their lanes.

**Tests.** `faults/test_worker_blame.py`, and in `BadMachineTest` `aFailingSweepEndsThough…`, `aMachineThatNeverWorked…` and `aMachineThatBreaksIsNotBelieved…`.

**Cost.** A machine that breaks just as a new sweep begins, while all others stay full, fails 240 of its jobs after 21 s and more in each round, where it failed 24 in six minutes. It passes none falsely.
A sweep that has passed or runs elsewhere, and whose other jobs all fail at once, still gets 24 verdicts in six minutes while no other machine has room.
