# Two idle machines waited for each other's second opinion

Found by a tester, a model, who ran 1,500 tests that all fail after 1.4 s on two machines, each on its own server. No release had the bug.

**How it showed.** 16 verdicts in seven minutes, with both machines paused.

**Cause.** Both doubted themselves, and each got its own jobs back. Each [waited without limit](broken-machine-fails-sound-jobs.md) because another machine could run them.

**Fix.** A worker's status says that it waits for a second opinion, and `Fit` counts such machines. When all that fit are waiting, each acts as if no other fitted, and takes no busy one to be doing better.
To go by idle machines would not do, as an idle one may not fit, or may only be slow to get the jobs.

**Tests.** `BadMachineTest.machinesThatEachGetTheirOwn…`. `aBrokenMachineWaitsForAFullOne…` guards against a doubt that outlasts its cause.

**Cost.** A field in `WorkerStatus` and one in `FitReply`. If every machine that fits is broken, sound jobs fail, as in the last release.

**Still open.** A tester, a model, then showed that this cost is wider. The status does not say which jobs a machine doubts. If the only sound machine doubts itself over another sweep, a broken one takes it for no second opinion, and failed
300 of 300 sound jobs. a1889290 does the same. The fix stays, since the stall needed no fault and this needs a broken machine. Left to try: count a machine as waiting only if it doubts the same sweep.
`BadMachineTest.aBrokenMachineWaitsForASoundOne…` is expected to fail.

That tester also showed that the stall remains beside a third machine that fits but is full: no verdict of 3,000 in 420 s, and none in 360 s at a1889290. Left to try, for both: have the servers grant a doubted job to another machine first.
`BadMachineTest.machinesThatGetTheirOwn…` is expected to fail.
