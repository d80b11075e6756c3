# Two idle machines waited for each other's second opinion

Found by a tester, a model, who ran 1,500 tests that all fail after 1.4 s on two machines, each on its own server. No release had the bug.

**How it showed.** 16 verdicts in seven minutes, with both machines paused.

**Cause.** Both doubted themselves, and each got its own jobs back. Each [waited without limit](broken-machine-fails-sound-jobs.md) because another machine could run them.

**First fix.** A worker's status said that it waited for a second opinion, and `Fit` counted such machines. When all that fitted were waiting, each acted as if no other fitted.
A tester, a model, showed two faults in that. The status does not say which jobs a machine doubts, so when the only sound machine doubted itself over another sweep, a broken one failed
300 of 300 sound jobs. And the stall remained beside a third machine that fitted but was full: no verdict of 3,000 in 420 s.

**Fix.** A doubt is settled for one sweep at a time, and only in two ways: a job of that sweep has failed on another machine, or no other machine could run it.
That others are waiting settles nothing. The first way [has since been narrowed](mostly-failing-sweep-excuses-a-broken-machine.md) to a machine's own victims. So that the evidence comes, a server gives a machine in doubt the oldest jobs, whichever server leads their partition. All who doubt thus draw from the same head.

Writing the rule down showed more ways round it. Each failed sound jobs on simulated time.

| Case | Now |
|---|---|
| One job with a second opinion, or three victims that failed elsewhere, excused every sweep that was held with them | Only their own |
| Failing neighbours in one sweep hid passing ones in another | Each sweep's are counted apart |
| Under 24 failures were reported because no other machine was busy, though the sound one was only pausing | They are handed back, and stay in doubt when they return |
| The awaited machine was between two servers just as the fleet was counted | Its absence must last for 30 s |

An excuse also left the count of pauses as it was, and none followed the fifth pause. So a sweep that no other machine could run got 24 verdicts in 25 minutes. Both now start afresh.

| Option | Why not |
|---|---|
| Say in the status which sweeps a machine doubts | Two machines that each doubt another sweep, and get only their own jobs back, would wait for ever |
| Have the partition skip a job for the machine that doubted it | It changes how entries apply, and the only machine that fits must still get the job |
| Let two machines agree at once beside a full third | Two machines with the same bad image look just like that |

**Tests.** `BadMachineTest.aBrokenMachineWaitsForASoundOne…`, `aSecondOpinionOnOneSweep…`, `aSmallSweepIsNotFailed…`, `aSweepThatNoOtherMachine…` and `machinesThat…`.
`DispatchTest.machinesThatWereJustInDoubt…` and `FleetsServiceTest.machinesInDoubt…`.

**Cost.** Beside a busy machine that fits, two that fail a sweep give its verdicts only from the fifth pause, about six minutes in, and then for a minute at a time. Two broken machines do the same to a sound sweep.
That was so already if they shared a server, and now is wherever they are. A machine in doubt may take jobs from another server's partitions, which costs a hop. Every question about the fleet now includes a `Fit`.
Servers of an earlier release do not steer, so upgrade them before the workers.

**Still open.** A reviewer, a model, measured that wait on simulated time: beside a full third, two machines took 72 minutes for 3,000 failing jobs, or 9 minutes of work. `twoMachinesKeepUp…` is expected to fail.
A longer excuse would be quicker, and would let two broken machines fail more.

**End.** The worker no longer judges itself: see `../other-machines-judge.md`. `BrokenMachinesTest` and `TrueFailuresTest` replace `BadMachineTest`.
