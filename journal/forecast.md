# The forecast counts the jobs that are still running

## The problem

"Will we make it?" is asked early, when only the short jobs have ended. Two minutes into a sweep with exponential run times
of 5 minutes, the ended jobs average under one. Work divided by slots also misses the stragglers at the end.

## What we chose

Each partition keeps a histogram of ended jobs' run times, and gives one of its running jobs' ages. A Kaplan-Meier estimate
joins them. Past the oldest job we assume the rate of endings seen over the later half of its age. Waiting jobs start at the
rate that the sweep's slots allow, and the finish is when fewer than half a job is expected to be left.

The table gives the error in the sweep's whole duration, by how much of it had passed. The sweeps are those of
`ForecasterTest`: simulated, one seed each, on a fixed number of slots that never idle.

| Run times | 2% | 5% | 10% | 25% | 50% | 90% |
|---|---|---|---|---|---|---|
| All 5 min | none yet | +4% | +3% | +3% | +3% | +3% |
| Uniform, 1 to 9 min | +92% | +46% | 0% | -1% | 0% | 0% |
| Exponential, mean 5 min | -8% | -2% | -2% | -1% | 0% | +1% |
| Pareto 1.2, cut at 40 min | -15% | +7% | +33% | 0% | 0% | 0% |

Until the longest jobs have ended once, nothing shows that run times have a ceiling, so the forecast tends to be late. We prefer
that to a false "on track". The steady 3% is the width of a histogram's bucket.

On a local cluster, one sweep of 300 real commands of 1 to 4 s on 20 slots ended after 40.0 s. Its forecasts at 7, 15 and 24 s
were 39.1, 39.6 and 39.4 s.

## What we got wrong

We first left a running job out of its own bucket, so that equal run times would give a clean end. But in the first wave all
running jobs are in the last bucket, so the estimate fell to zero there: the exponential sweep was forecast at a quarter of its
length. A running job now counts for half its bucket, and the last bucket is a wall only if most jobs that reached it ended there.
