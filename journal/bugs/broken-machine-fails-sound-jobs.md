# A broken machine failed sound jobs

Found by a tester, a model, who left a broken machine as the only one with room: it failed 24 jobs after six minutes. On a host with a load over 100, one failed up to 341.
That run was not traced. Reading `Judge` gave the last three causes below, and each fails jobs on simulated time.

| Cause | Fix |
|---|---|
| Five pauses counted as a second opinion | Failures that only this worker has seen stay in doubt while another machine could run them. It asks `Fit`, which a worker's token may now call |
| Jobs that came back before an idle machine had taken them excused their whole sweep | The same |
| A count of the fleet that timed out, or lacked a server, read as "no other machine", which excused the sweep too | It asks again for up to 30 s |
| A gap of a second between failures ended the run of them | With two held, it waits for jobs of their sweep that have run for under 5 s |

A reviewer, a model, also saw that a failure in doubt was forgotten if its lease was lost before the hand-back, so that a pass on that machine was not flaky.
The worker now hands it back under the job's next lease, without running it.

**Tests.** `BadMachineTest.aBrokenMachine…`, and `aPassIsFlakyThoughTheLease…`. `workersThatShareAName…` guards against two workers that each wait for the other.

**Cost.** True failures wait for as long as every other machine is full ([leases-5](leases-5.md)), and run again every five minutes. A fleet's only machine may pause for 30 s
over quick failures while a server is down. Servers of an earlier release refuse `Fit`, so with them the first two causes remain.

**Limits.** Two broken machines that alone have room confirm each other after five pauses. The others are in [workers.md](../../docs/workers.md#trouble-that-it-cannot-see).
