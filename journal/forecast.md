# The forecast counts the jobs that are still running, and says how unsure it is

## The problem

"Will we make it?" is asked early, when only the short jobs have ended. Two minutes into a sweep with exponential run times
of 5 minutes, the ended jobs average under one. Work divided by slots also misses the stragglers at the end.

## What we chose

Each partition keeps a histogram of ended jobs' run times, and gives one of its running jobs' ages. A Kaplan-Meier estimate
joins them. Waiting jobs start at the rate that the sweep's slots allow, and the finish is when fewer than half a job is
expected to be left.

Past the oldest job nothing is known, and nearly all of the error comes from there. We compared guesses on 24 simulated sweeps
(eight distributions of run time on 200, 2,400 and 30,000 slots, one seed each), at nine moments from 2% to 90% of their duration.
The settings were chosen on these same sweeps, so the gain is flattered.

| Guess past the oldest job | Mean error | Worst | Over 5% early, of 210 |
|---|---|---|---|
| None lasts longer | 24% | -80% | most |
| Endings go on at the rate last seen (the first version) | 21% | +172% | 51 |
| That rate keeps its trend, drawn towards none | 16% | +128% | 76 |
| It keeps a rise that exceeds two standard errors | 15% | +138% | 59 |
| A heavy tail | 40% | +306% | 26 |

We took the fourth. It helps where run times have a ceiling and many jobs run at once: uniform times on 30,000 slots, at 5% of the
duration, went from +71% to +6%. In the rig, on 2,400 slots, the mean error hardly moved: 2.3, 5.1, 5.2 and 5.8% on four sweeps before,
and 2.1, 4.1, 4.6 and 5.9% after.

No guess can be right for all. Early on, uniform times from 1 to 9 minutes look like a minute plus an exponential, whose mean
is nearly twice theirs. So the larger change is that the first and last rows became a range, and the verdict says "probably" while the
deadline lies inside it. [Campaign speed](past-runs/campaigns.md#the-forecast) has the rig's figures.

## What we got wrong

- We first left a running job out of its own bucket, so that equal run times would give a clean end. But in the first wave all
  running jobs are in the last bucket, so the estimate fell to zero there: the exponential sweep was forecast at a quarter of its
  length. A running job now counts for half its bucket, and the last bucket is a wall only if most jobs that reached it ended there.
- Following any trend of one standard error read noise as a ceiling, and forecast that same sweep at 54% of its length.
- We thought that the forecast only ever ran late. On Pareto run times the rig's first forecasts were 28 to 40% early.

## A growing fleet

The forecast supposes that a sweep keeps its slots. In `corvane-ordered.toml`, whose fleet takes 57 minutes to fill, it was 70% late with 43% of the fleet there.

No rule can mend that. At that moment a fleet that stops and one that goes on have the same history, and their finishes are 70% apart. Supposing that growth
lasts as long again would be right half way up, and far too early at the top, which is the worse error for someone with a deadline. Only whoever rents the machines knows.

So the finish stays that of today's slots, and the forecast says that the fleet is growing. Its earliest finish supposes that the growth goes on, and that the sweep gets all of it.
The range then came within 5% of the real finish in all 63 readings of one run.

## Dead machines

A job on a dead machine ages until its lease runs out, and that time stays in its run time. On 3 million jobs of 2 s, with 30 s leases,
losing a fifth of the slots moved the time left from 3m44s to 6m53s within that lease, where the rest needed about 4m10s. Afterwards the finish stayed 30 s late or more,
as the forecast awaited one more such straggler.

We left it. A job cannot be told from a slow renewer's until most of its lease has passed. And taking the dead time out of the run
times changes what replicas store, so it needs a new format. The error is bounded by a lease for each lost job, which is little where
jobs take minutes.
