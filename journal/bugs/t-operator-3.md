# t-operator-3: a drained machine got a job from a server that had been paused

Found by a tester, a model, who paused a worker's server for 2 s, drained the worker and submitted a job. The job ran there.

**Cause.** A drain is answered without a server that is silent for 2 s. That one looked at its drains once a second, and heard of the job first.

**Fix.** Before it asks for any job, a server checks whether it has just stood still for 1.5 s, and if so first asks the directory, as after a start.
It does the same when it loses or regains all its peers. See `Drains`.
A second tester, a model, cut only the link between the two servers. So a drain that some server has not confirmed is now answered only after that one's next look at its drains.

**Test.** `MissedDrainsTest.aServerThatWasPausedDuringADrainGivesThatMachineNoJob`, and the one after it.

**Cost.** One read of the directory before the next grant, and 1.3 s more for a drain while a server is out of reach. A server that stalls again before it has run on time does not ask again, or a starved one would never grant.
So it may still apply a drain a second late, as may one whose cut ends within 0.2 s of the drain's answer.
That is still open: `MissedDrainsTest.norDoesOneThatWasPausedTwiceRunning` is expected to fail. With 10 to 90 ms between the pauses,
the drained machine got the job in nearly all of 16 seeds, and with 600 ms in none. The short cut has no test.
