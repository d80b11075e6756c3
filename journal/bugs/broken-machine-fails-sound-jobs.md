# A broken machine failed sound jobs

Found by a tester, a model, who left a broken machine as the only one with room: it failed 24 jobs after six minutes. On a host with a load over 100, one failed up to 341.
That run was not traced. Reading `Judge` gave the last three causes below, and each fails jobs on simulated time.

| Cause | Fix |
|---|---|
| Five pauses counted as a second opinion | Failures that only this worker has seen stay in doubt while another machine could run them. It asks `Fit`, which a worker's token may now call |
| Jobs that came back before an idle machine had taken them excused their whole sweep | The same |
| A count of the fleet that timed out, or lacked a server, read as "no other machine", which excused the sweep too | It asks again for up to 30 s |
| A gap of a second between failures ended the run of them | With two held, it waits for jobs of their sweep that have run for under 5 s |

Another tester, a model, showed two more on real processes.

| Cause | Fix |
|---|---|
| Suites saved their failed tests, and the second opinion resumed from that and agreed: 96 of 120 failed | Saves stay on the worker for a command's first second, or for 5 s while it suspects itself, and are dropped with a doubt. A failure elsewhere of a job that has a checkpoint clears no machine |
| Under a cap of 3, held failures kept their places, so a fourth never came: 53 of 120 failed | `Streak` counts a sweep's failures that were reported too. Fewer than four at a time are doubted if their neighbours pass, or from the 24th |

A reviewer, a model, also saw that a failure in doubt was forgotten if its lease was lost before the hand-back, so that a pass on that machine was not flaky.
The worker now hands it back under the job's next lease, without running it.

A fixer, a model, traced two more on a host with a load near 100. The fleet's count left out a machine whose renewal was 2 s late, so the broken one took itself to be alone, and failed 64 of 100.
`Fleet.late_machines` now shows that, and the worker asks again (`NetworkLinkTest`, `FleetsServiceTest.aMachineThatMissesARenewal…`). The other was that the 5 s of a quick failure
included the wait for its process to start, and with 32 starting at once on that host they ran out. They now count from the start, and a job that still waits for it is not taken to get on well
(`BadMachineTest.aBrokenMachineIsCaughtThoughItTakesSeconds…`, `RunningTest.tellsOfTheWait…`). That was shown on simulated time only. A process that has started, and is then starved for 5 s, still counts as slow.

**Tests.** `BadMachineTest.aBrokenMachine…`, `aSecondOpinion…` and `aPassIsFlakyThoughTheLease…`. `workersThatShareAName…` guards against two workers that each wait for the other.

**Cost.** A save in a job's first second reaches the servers up to 1.3 s later. True failures wait for as long as every other machine is full ([leases-5](leases-5.md)), and run again every five minutes. A fleet's only machine may pause for 30 s
over quick failures while a server is down. Servers of an earlier release refuse `Fit`, so with them the first two causes remain.

**Limits.** Two broken machines that alone have room confirm each other after five pauses. Jobs that save after a second and then fail, before any other has, keep that save. Under a cap [some jobs fail](cap-hides-a-broken-machine.md) before the machine is caught. The others are in [workers.md](../../docs/workers.md#trouble-that-it-cannot-see).

**End.** The worker no longer judges itself: see `../other-machines-judge.md`. `BrokenMachinesTest` and `TrueFailuresTest` replace `BadMachineTest`.
