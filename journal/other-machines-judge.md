# Other machines judge a machine

This replaces the judge of `bad-machines.md`. The rule itself is in `docs/workers.md`. Its counts of failures in a row [now go by the fleet's rate](compare-with-the-fleet.md).

## The problem

A worker guessed, from counts of the fleet, whether its quick failures were its own fault. On 1,092 simulated mixes that failed 7,439 sound jobs where
breakage was quick and 19,918 where it took 8 s. A failure that it handed back became a flaky pass, and failing sweeps stalled beside a full machine.

## Options

| | Result |
|---|---|
| Any later pass wins | Passes flaky tests |
| Two machines agree | 447 sound jobs failed on a model: broken machines are always free, and so agree with each other |
| Convict after three passes elsewhere | 250 of 12,000 coin-toss tests passed falsely on the model |
| A server picks the second machine, which lends a slot; convict after eight | 1 sound job failed on the model. But a server knows only its own machines, and no job may pass a machine's slots |
| **The same, with a lane in place of the pick** | Built |

A lane already reaches every server and obeys caps, holds and slots. It only needed a `Placement`. The partition keeps a job's failures and the worker keeps a
machine's, so there is still no table of machines. A pass sends nothing new. Without a lent slot a second run may find no room, so each wait needs an end, and that is all of `SecondRuns`.

## What went wrong first

The numbers were set on the real servers and workers in the simulation, not on the model, which has no partitions or servers. That was 300 mixes, drawn from: 1 to 20 machines of 4 slots, 0 to 4
broken from the start or after 45 s, 0 to 100% true failures, a block of them, flaky and coin-toss tests, caps of 2 and 6, failures after 10 ms or 8 s, and a full neighbour. Passes take about 20 s.

| Version | Sound jobs failed | Mixes with any |
|---|---|---|
| First | 131 | 12 |
| With the first three mends below, which were not measured apart | 1 | 1 |
| With the fourth | 1 | 1 |

1. **Under a cap the broken machine took every free place.** Its server hears first of the place that its own failure frees. A machine in doubt now leaves a scarce place alone for 2 s when a second run wants it.
2. After one wait in vain the next lasted a second, which was less than a sound machine in doubt defers a second run.
3. Three failures settled a job that had passed elsewhere. Now one of the three must look sound, or nearly all machines be in doubt, or nothing have passed.
4. **Eight passes elsewhere convicted a sound machine.** The mixes missed that, and a fixed seed found it: among hundreds of slots, nine flaky failures were the last to end. Tests that fail only their
   first run would do the same. So four jobs must also come back and fail again.

The one sound job that still fails is in a mix with four machines that break at once, under a cap. One coin-toss test passes falsely: it failed just before its machine broke.

Later, seeds 92000263, 92000734 and 92000798 each convicted a sound machine. A few tests that fail 40% of their runs went to and fro, with no like work left to vouch, until they had eight
passes elsewhere between them. Doubling the evidence on a machine that passes other work hid those seeds, and left the cause.

## What counts as evidence

A first failure and its pass elsewhere prove nothing: among many flaky tests, the ones that have them are picked out afterwards. Only the **relapse** is a fair trial, and the rule asked for four.
Now it asks for 16 (`Evidence`), and a pass of like work on the machine closes them all. For tests that fail with any chance p wherever they run, by arithmetic:

| | Chance that a sound machine is convicted | At p = 0.5 | At worst |
|---|---|---|---|
| Before, eight jobs that had passed elsewhere | About p^4 | 6% | Near 1 |
| One job, to and fro | (p(1-p))^16 | 2e-10 | 2e-10 |
| Jobs of one sweep, with one try elsewhere each | (p²/(1+p))^16 | 4e-13 | 2e-5, as p nears 1 |

Unlike work cannot vouch, so on a wide machine with many small sweeps the relapses were picked out too, and the passes ignored. Once the machine has passed anything, each kind is now counted apart.

Counting only distinct jobs was weighed and dropped. It is the weaker evidence, as the table shows, and it would fail every victim of a machine that met only a few jobs. Taking no evidence from a job that also failed
elsewhere would let two broken machines acquit each other, and gains little: that job passes only if the other machine is convicted too.

The price: a broken machine takes 16 jobs and not 8, each of which fails there twice. A lone victim runs 16 times elsewhere, not 8.

A job that went back resumed from its second run's last save, had nothing left to fail, and so vouched for the broken machine. To let no resumed run vouch was not enough: that job's own failure still stood, and the machine was never found.
So a second run keeps its saves on its machine, and a reclaim without notice costs that run's work. Any other resumed run vouches only if it outlasts the failures.

## What no rule can mend

A rule sees only runs and their ends. In each row both worlds give the same record, so they get the same verdict, and a false failure is the lesser harm.

| A broken machine | Its twin, whose failure must stand |
|---|---|
| Leaves, is drained or mends before 16 relapses | A sound one that does the same, with tests that fail their first run |
| Has no neighbour with room, or only ones of 0.3.0, whose pass would be final | A sweep that fails everywhere, and must end though the others stay full |
| Fails one long job, and no more for 10 s | A lone true failure. To wait for more, or to run it again, delays a campaign's end by a job's length |
| Had a false finding saved and accepted | None is needed: promise 3 forbids a run from before it. Holding back every save everywhere would lose that work at each reclaim |

## The numbers

| | Why |
|---|---|
| Five in a row | At 2% failing, 3 million tests have 0.5 fourth failures in a row, and 0.01 fifth ones. One at the end would delay the last result by a job's length |
| A like job that outlasts a failure by 10 s and ten times over vouches for it | A pass may be 40 minutes away, and the failure holds a place under a cap. After several failures it takes a minute |
| Sixteen failures, plus its busy slots, stop a machine's intake | A wide sound machine has many open at its start. Each failure that stands raises the limit, so a failing sweep speeds up |
| 20 s for room | Beside a full machine, a failing sweep and a machine that has just broken look the same |
| An hour, after five failures in a row | Any less [lets a broken machine fail a whole sweep](bugs/broken-machine-drains-a-sweep.md). The price is that a failing sweep can idle a sound machine for that long |

## The bounds

Simulated: 8 sound machines of 25 slots, 2% true failures, one seed. "Late" is from the end of the last first run to the last result, of which a second is the usual hold.

| Sweeps, taking turns | Jobs take | They fail | Second runs' share of slot time | Late |
|---|---|---|---|---|
| 20 | 1 to 40 min | At their end | 0 | 1 s |
| 20 | 1 to 40 min | At any time | 0.013% | 1 s |
| 1 | 10 to 30 s | Either | 0 | 1 s |
| 20 | 10 to 30 s | At their end | 0.19% | 46 s |
| 20 | 10 to 30 s | At any time | **0.23%** | 36 s |
| 100 | 10 to 30 s | At their end | **2.2%** | 56 s |

So the aim of 0.2% is missed where short jobs of many small sweeps are mixed: like work seldom follows on the same machine. Letting any pass vouch would mend that, but excuse a machine that lacks one sweep's library.
A sweep that fails everywhere runs each job two to seven times.

`squall submit --wait -- false` on real processes, three times each, with a load of 80 on 24 cores. `true` took 2.2 to 2.5 s there.

| Workers | Seconds |
|---|---|
| 1 | 1.9 to 2.3 |
| 2 | 3.5 to 3.9 |
| 4 | 4.7 to **5.8** |
| 4, of which 3 are full | 3.0 to 3.9 |

Each of three machines holds its exit for a second. On simulated time the verdict takes under 4 s.

## What real workers showed

| Find | Cause | Now |
|---|---|---|
| With one retry, 40 of 40 tests that fail twice passed | A failure that used a retry closed the others | Each failure that stands uses a retry. Charging them all at once would count a broken machine's |
| A worker of single calls passed 6 of 6 jobs whose failures stood | It ignored `provisional`, like the manual's recipe | Only streams record such a verdict |
| 13 of 30 jobs with `--retry-on` never ended | Each inquiry put off the end of their pause | A pause keeps its own deadline |
| A mended machine, quarantined and alone, gave no verdict | Its trial was always the same failing job, and it erased that itself | A failed trial is erased only if another machine fits. Otherwise it waits for 15 minutes, and other jobs are tried |
| Holding a failing sweep kept its machines from all work | They waited for second runs that could not start | A held job's failure neither counts against its machine nor runs out of time |
| Two workers of one name failed 48 of 60 sound jobs | Placements went by name | They go by a number that each worker draws, too |
| A broken machine used retries, so 4 of 30 skips failed | A failure with a retry left stood at once | It is provisional too, but gets a second run only as one of several |
| The fifth `false` in a row took 29 s, or got no answer | Its machine counted as failing everything | A lone job waits only if like failures are open, or like work gets on elsewhere |

## A retry that came too soon

After conviction came to need 16 relapses, the audit saw 12 of 2,280 sound tests fail, against 1 of 1,200. The new rule was not the cause. In all twelve a failure with a retry left stood at once, before any second run, by code that had not changed.
The retry then resumed from the broken machine's false save, or met a flaky failure. The first needs a broken machine, a retry, a cap and a save, which one sweep in 18 draws, and it then takes up to four tests.
The earlier 20 sweeps had a chance of 32% of drawing none. The later 38 could expect two.

| Option | |
|---|---|
| Drop the last save of each failure that stands unvouched | Fails a job that saves, exits with 1 and counts on its retry to go on, even on one machine. The flaky case stays |
| A second run in place of every first retry | Fails that job on two machines |
| A second run, if the job's sweep gets on elsewhere and not on this machine | Built as 0b4f7e98, and taken back |

With that, a test on simulated time that had failed sound jobs under caps of 2 and 4 failed none. We guessed that its price was small.
On real processes it was not. Three sound workers ran eight jobs, five of which saved, exited with 1 and would pass their retry. Two failed, in three runs of three. Before the change none did, and 0.3.0 failed 0, 1 and 1.
A sound fleet is the common case, so the retry comes first again. From the fifth failure in a row, [the save waits with the failure](bugs/second-run-takes-the-retry.md).

## A failing sweep under a cap

Seed 101 needed 335 s after its storm, of the 300 allowed. Nothing was stuck. A sweep of nine jobs that always fail, with one retry and a cap of 1, came four times, and a backlog limit of 6 put those nearly in a row.
Each took about 105 s: 36 for its own work, 40 for second runs, up to 20 for the wait above, and the rest for the hold on each exit.

| Option | |
|---|---|
| **No wait before a retry if no other job of the sweep runs** | Built: none could get on. The servers say so, for one more inquiry. 316 s |
| Three machines settle a failure under a cap too, where up to eight now try it | Not built: three broken machines would then fail sound jobs |
| No second runs once one job has failed everywhere | Not built, for the same reason |

The rest is what the manual promises, and the check was wrong to count it against jobs that the backlog limit had rightly not let in: a few more reruns would fail any scheduler.
With a backlog limit, `JobDeadlines` now gives each job the 300 s from the calm or from its acceptance. The clock for them all stops only while the backlog is full and a submission waits. Other seeds are judged as before.

## How long a second run is awaited

If a machine leaves, is drained or vanishes first, its provisional failures stand. They also stand if no other machine has room in time. That wait stops while a job is held.

| | A second run is awaited for |
|---|---|
| Like work is getting on well elsewhere | As long as that lasts |
| The machine has failed five jobs in a row and fewer than three have failed this one, or one of its failures has passed elsewhere | An hour |
| The job has a retry left, and its machine is not yet suspect | No time: the retry follows |
| A lone job outside a sweep | A second |
| Otherwise | About 20 s, and after one such wait a second |

## A conviction that came before the passes

The test of unlike relapses had one seed. A change of timing elsewhere made it fail, and twelve seeds then showed that the fault was old: four failed
at cabb879b, each with 10 to 14 true failures erased. Thirty or so jobs came back to a sound machine together. Half failed within 10 ms, and convicted it while the
others were still on their way to a pass. A conviction had waited only for running jobs of the same kind.

Now relapses of unlike work also wait for any running job that began no earlier, for as long as they would for like work. None of 30 seeds fails, and the test has five.
A broken machine has no such jobs unless some hang, and is then convicted about a minute later.
