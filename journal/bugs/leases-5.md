# A failing sweep gets no verdicts while the other machines are full

Found by the models that searched 0.2.0 for bugs. Open, since every fix fails sound jobs.

**How it shows.** 200 runs of `false` on one free machine, beside one that is full of long work: none has a verdict until that one has room. The jobs behind them are reached at 24 in about 25 minutes.

**Cause.** `Judge` wants a second opinion, and the only machine that could give it has no room.

**Why it cannot be mended.** A machine that lacks a library which only this sweep needs sees exactly what a sound one sees of a failing sweep: the same exit codes, times and fleet.
Any rule that reports the one reports the other. So one of the two must suffer, and a late verdict is the lesser harm ([sound jobs failed](broken-machine-fails-sound-jobs.md)).

| Way out | Why not |
|---|---|
| Report on its own word after three pauses | Built, and undone: a broken machine failed 240 sound jobs after 21 s |
| Report each 24 after five pauses | Released, and a broken machine failed 24 sound jobs in six minutes |
| Refuse that sweep, and trust the machine once another passes | That clears a full disk, but not a missing library, and would then fail the whole sweep. A success releases only the verdicts that are held |
| Run `true` as a control | The same |
| Give a doubted job the next free slot elsewhere | The wait is for that slot. If two machines have room, they now [try each other's jobs](idle-machines-wait-for-each-other.md) |
| Run one job on the full machine | It would take slots, memory or devices that a running job was promised |

**Tests.** `faults/test_worker_blame.py` shows the wait. `BadMachineTest.aFailingSweepGetsItsVerdictsOnce…`, `failuresThatWaitFor…` and `failuresThatNoOtherMachine…` show the three ways in which it ends.

**Rows that only seem to differ.** A tester, a model, gave a failing sweep a setup script and `--env SEED={index}`. Each row then counted as having needs of its own, so the one machine that fitted gave 27 of 300 verdicts in 480 s
beside a busy one. That is mended: a setup never gets per-job variables, so `Failure.Background.needs` leaves them out. The test is `BadMachineTest.rowsThatDifferOnlyInVariables…`.

**End.** The worker no longer judges itself: see `../other-machines-judge.md`. `BrokenMachinesTest` and `TrueFailuresTest` replace `BadMachineTest`.
