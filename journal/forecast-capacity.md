# The forecast measures slots, and does not count leases

## The problem

`submit --array 1-200000 --deadline 3h -- sleep 1` on 14 slots needs four hours, and was "on track". The forecast took the running jobs for the sweep's capacity. But a lease
has no slot while it waits at a worker that leases ahead, nor in the second for which a worker holds a result back. On 14 slots we saw 37 leases of `sleep 1`, and 386 of `true`.
Longer jobs are touched too: `sleep 5` had 28 leases for a second in every five.

A sweep with a hung job was also "on track", since a job that outran its estimate was taken to be about to end.

## Options for the capacity

| Option | Why not |
|---|---|
| Cap it by the fleet's slots | Wrong as soon as two sweeps share the fleet |
| Have workers report busy slots by sweep | Every forecast would ask every server, and workers that make single calls report nothing |
| Scale the leases by the share of a lease's time that is used | The count of leases swings by a factor of two within a second, and the forecast with it |
| Subtract the mean number of unused leases | For no-ops that is 386 less 372, and the swing is larger than the answer |
| **Add up the slot time that was really used in each of the last seconds** | Chosen |

The others were only reasoned about. An attempt that ends adds its worker's own run time to a ring of 21 seconds in its sweep (`RecentUse`). A read adds the jobs that still run.
It looks at the 16 seconds that ended 4 s ago, as no lease is without a slot for longer than that. The mean is then held between two bounds: the slots of leases that are over 4 s old,
and all that are leased. So a sweep of long jobs still follows a growing or shrinking fleet within seconds. The capacity may be a fraction: `--max-running 4` of `sleep 0.1` uses a third of a slot.

The lease clock stops in a partition with no leases, which would have kept an old second recent for ever. Wall clocks may be wrong, so the clock now ticks on for 21 s after a sweep's attempt ends.

## What it gained

Three servers and two real workers, with 14 slots, on four cores of a busy machine. One run of each, read every 1.7 s. The figures are the forecast duration over the real one.

| Sweep | Before | After |
|---|---|---|
| 700 of `sleep 1` | 0.65 to 1.24 | 0.96 to 1.01, after a first reading of 0.86 |
| 600 of `sleep 1`, with estimates | 0.52 at first, and right only at the end | 0.98 to 1.05, after first readings of 0.96, 0.73 and 0.88 |
| 15,000 of `true` | 0.55 at first | 0.87 to 1.00, and once 1.22 |
| 140 of `sleep 5` | 0.95 to 1.14 | 1.00 to 1.05 |
| 975 of 0.5 s among 25 of 8 s | 0.69 to 1.74 | 0.97 to 1.26 |
| 140 of `sleep 0.1`, four at once | 0.21 at first | 1.00 to 1.15, after first readings of 3.8 and 1.3 |

The bad first readings came from a window of one or two seconds, so it now waits for three. The price is that a sweep whose first results come at once has no forecast for about ten seconds. ([It later became seven](bugs/first-forecast-too-hopeful.md).)

## Stragglers

`StragglerRule` is the one definition: 2.5 times the job's estimate, and 15 s late. With no estimate, the 99th percentile of the ended jobs stands in.

| Fellows by | Why not |
|---|---|
| The median | Of Pareto run times, a quarter are past three medians, so a sound sweep would never be on track |
| The longest | One hung job that timed out would hide all later ones |
| Running jobs too | Four hung jobs in four slots would vouch for each other |

A sweep with a straggler keeps its finish time, shown as "at best", since a sweep of millions will often have one. It is listed as late, but sends no `late` webhook, which goes only once.

## Hand-backs

A worker handed back all its waiting leases when the oldest had waited for one job's length and 250 ms, even if the line was moving. Those showed as requeues with no machine lost: 36 in the mixed sweep above.
It now does so only if the line has stood still for that long, or a lease has waited 2.25 s. That sweep then had none.

No-ops beside sweeps of 1 s and 5 s still had 314 in 53 s, against 307 before, since those lines do stand still. Such a lease ran nothing, so it no longer counts as a requeue. Its wait had also been reported
as run time, which was charged as usage and would have raised the measured capacity. It is now reported as 1 ms.
