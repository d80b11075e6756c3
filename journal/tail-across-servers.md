# Servers do not compare machines when they pack a campaign's tail

## The problem

When nothing waits, new work should fill busy machines first, so that idle ones can leave. Each server does that among its own
machines. A job goes to whichever server asks first, so it may reach an idle machine while another server has a half-full one.

## What it costs

One server sees every machine, so it shows the best that any agreement between servers could do. The two tail scenarios cannot tell,
since they submit once. `bench/campaign/tail-trickle.toml` keeps about 600 of 5,040 slots busy with new jobs after a sweep.

Three servers kept one machine more than one server did, and paid 2.4% more machine time over the run.
[Campaign speed](past-runs/campaigns.md#the-tail) has the figures. An earlier pair of runs on overloaded cores, in which
submissions stalled for seconds, ended on 688 slots against 672.

The loss is about one partly filled machine for each server, because every server has plenty of machines to choose from and wins its
share of the jobs. So it should not grow with the fleet.

## Options

| Option | Against it |
|---|---|
| An emptier machine hesitates, so that a fuller one elsewhere asks first | Each step of fullness must outlast a hint and a grant, up to 60 ms on a crowded server. Every job that finds a free slot would pay that |
| Servers gossip their fullest machine for each shape, and defer to it | A stale claim, or a dead server's, leaves jobs waiting beside free slots. It is a small table of machines on a job's path |
| Leave it | Taken |

We built neither of the first two. `squall fleet consolidate on` already compares machines across all servers, away from a job's path,
and empties those that are left half full.
