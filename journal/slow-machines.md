# Finding slow machines, and moving their jobs

## The problem

Nine simulations of 5 s ran on three machines, one of them starved of CPU. Eight had ended after 30 s, and the last took 58 s while two
machines sat idle. At full size, one 40-minute test on a machine that is five times slower ends the release 160 minutes late.

A job has one live lease, so a straggler cannot be run twice as Spark does. It must be moved, and a wrong move costs work. Two things make that hard:

- Half of the slow machines that we plan for show nothing but late jobs, and a long job looks the same.
- Less urgent work keeps the fleet full, so "move it when a slot is idle" never fires.

## Who judges

| Option | Verdict |
|---|---|
| The front follows each lease from its grant to its result | Not built. That is state and work for every job on the hot path, and it is lost with the server |
| The partition, which knows every job's start | Not built. It sees a twelfth of a machine's jobs, and would have to list machines |
| The lease carries what is usual, and the worker judges | Not built. Early in a sweep only short jobs have ended, so every machine looks slow. Nor can a worker tell that all machines are starved |
| **The worker reports the ages of its jobs, and its server compares them with life tables of the fleet** | Chosen |

A report holds all of its machine's evidence, so a server keeps none that matters. A server hears of about 5,000 slots a second, and
lengthens the period to keep it so: a second on a small fleet, and 65 s at 40,000 machines.

## The test

A life table says what share of a kind's jobs reach each age, and counts running jobs too. A machine that is *f* times slower stretches
every age by *f*. So each of 13 factors gives the machine's jobs a likelihood, and the evidence is the odds for 2.8 or more against 1, 1.4 and 2.
Few endings among many young jobs are evidence too, which is why a machine can be suspected before any job is overdue.

| Guard | Against |
|---|---|
| Any job is odd with a chance of 3%, so it says at most 3.5 nats. Three jobs are needed | Hung and long tests |
| Factors of 1.4 and 2 count as sound, with priors of 10% and 0.5% | A fleet of several types, where all of one machine's jobs are a little late |
| Each age fades from the table at its own pace | A sweep whose later jobs are longer |
| No machine is late while over a fifth look so | The same, where fading is too slow |
| Moved jobs are fellows only of other moved jobs | Long jobs that accuse each machine in turn |
| Outside sweeps, one job speaks for each submission, and proves nothing | A user's twenty long jobs in a queue of short ones |

In `FleetSpeedTest`, under 1.5% of 2,000 sound machines of 16 slots are ever suspected, and none is called slow, with uniform, Pareto and two-humped run times.

**What it cannot tell.** Several long jobs of one sweep that start together on one machine leave the same record as a slow machine. That
machine is then named, and is left out of the sweep's last waves. Those jobs move once if they can save, and otherwise stay.

## Probes

With estimates, a new machine gets the longest jobs, and none is due for half an hour. By arithmetic, finding it even 5% past those
estimates ends the release 9% late, and so tight a test would accuse every older type of machine. At a safe 1.5 times it is 20% late.

So a new machine first gets four of the sweep's shortest jobs. In the rig it is then found about 7 minutes after it joins. We did not run the rig without
probes, so their gain alone is that arithmetic. Their price is that the sweep's last jobs take about 3 minutes, and not 1.

## What a slow machine takes and gives up

| Option | Verdict |
|---|---|
| It takes nothing | Not built. That strands jobs which only it can run, and a fleet of three loses up to a sixth of its speed for hours |
| It goes last, and its jobs move when a slot is idle or the line is empty | Not built. With the longest first, a job would move at minute 80 with 35 of its 40 minutes left |
| It waits a fixed time for others to take a job | Not built. On a small fleet it would take a job, lose it, and take it again |
| **A job belongs elsewhere if its backlog is short and others would start it soon** | Chosen, for both grants and moves |

A backlog is short once it would last fewer waves than the machine's factor, and twice that for a grant. "Soon" is room now, or slots that came free in the
last minute less the more urgent jobs that wait. A moved job needs no lane that avoids its machine, since the same rule keeps that machine from it.

## Wrong guesses

- **The evidence washed out.** A slow machine was left with work that no other machine ran. Those jobs had no fellows, but pushed the late ones out of its last 32.
  It was trusted again, and took the longest jobs. The ordered release ended after 117.1 and 122.8 minutes, against 110.9 with no slow machine. Now the jobs
  that convicted it stay in its reports, and a machine that is tried again gets probes again. The same seed then gave 106.1 against 103.7, in runs with no failing jobs.
- **Evidence vanished past the largest factor.** Jobs that were 100 times late fitted no hypothesis. A standstill is now one of them.
- **One class for the first second biased the test.** Quick jobs could not speak for a machine, while long ones spoke against it, and 17% of sound machines were suspected.
  Classes now reach down to a millisecond, and a job under 2 s is only kept from accusing.
- **Overdue was taken for slow.** A lower bound on the factor seemed enough to start a job again. But four tests of two hours, among tests of 10 s, would have been
  restarted near their end. A restart now needs a measured factor, and a job that is at a usual point of its run by that factor.
- **A starved machine was its own fellow.** Its first seconds entered the table before it was named, and made a restart look safe.
- **Real workers sent no CPU samples.** The runner's wrapper dropped the new event. The simulation and the rig both passed, and only real processes showed it.

We did not use the pace of checkpoints. Many jobs save by the clock, and the rig's slow machines do so too.

## Orders

`requeue` could have gone straight to the worker, as `logs` does. Then it would be lost with a server or a broken stream. It is instead a record in the partition, and a bit that
renewals already read. Every answer repeats it until the attempt ends, so it needs no acknowledgement and cannot reach a later holder. Automatic moves are not recorded: the next report brings the same advice.

## Results

[Campaign speed](../docs/campaign-speed.md#slow-machines-and-hung-jobs) has the runs. Slow machines cost an ordered release 2 to 4% in five runs of six, and 11% in one that we did not trace. [The first three](past-runs/campaigns.md#slow-machines) were on crowded cores. There is no run of the same fleet with
the moves switched off, since 0.5.0's rig has no slow machines. We first tried three servers at 30 times the speed, and the rig's timers ran 2.7 s late on three cores.

## Cost

In a profile of a server with 25,000 slots, reports, tables and censuses had 46 of 1,064 samples of Java code. That is 0.8% of one core, or 1.2% of that server's CPU. It does not
grow with the fleet, so it should be about 0.3% at full size. That is one profile, and no paired run of capacity.

A census first sent every table. A small fleet that had seen 1,024 sweeps would have swapped several megabytes a second, so a server now asks for the kinds that its machines run.
