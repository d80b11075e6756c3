# t-operator-3: a drained machine got a job from a server that had been paused

Found by a tester, a model, who paused a worker's server for 2 s, drained the worker and submitted a job. The job ran there.

**Cause.** A drain is answered without a server that is silent for 2 s. That one looked at its drains once a second, and heard of the job first.

**Fix.** Before it asks for any job, a server checks whether it has just stood still for 1.5 s, and if so first asks the directory, as after a start.
It does the same when it loses or regains all its peers. See `Drains`.
A second tester, a model, cut only the link between the two servers. So a drain that some server has not confirmed is now answered only after that one's next look at its drains.

**Test.** `MissedDrainsTest.aServerThatWasPausedDuringADrainGivesThatMachineNoJob`, and the one after it.

**Cost.** One read of the directory before the next grant, and 1.3 s more for a drain while a server is out of reach.

**What that missed.** A server that stalls again before it has run on time does not ask again, or a starved one would never grant. So after two pauses the drained machine got the job in 8 seeds of 8.
Two servers of five that were cut off together never counted as alone, and gave it the job in 18 of 24.

**Second fix.** After any pause, or any time without a majority, leases that come back wait for a read of the drains that began after their grant, and go back to the queue if their machine is drained.
That read may be as slow as it likes, so a starved server still grants. No lease is ever passed to a machine that its server knows to be drained. See `Drains.vet`.

**Tests.** `MissedDrainsTest.norDoesOneThatWasPausedTwiceRunning` and `norDoesOneWhoseCutEndsJustAfterTheDrain`.

**Cost.** Such a job's history shows an attempt that was handed back. So are leases for which that read takes over half a lease.
