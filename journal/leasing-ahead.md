# Leasing short jobs ahead

## The problem

A worker offered a slot only once it was free, so the slot idled for a grant's round trip: 7% of its time with jobs of 1 s. Each job also had its own
message, grant and log entry, so a small cluster spent 5 to 8 ms of CPU on a job that takes 1.

## Options

| | |
|---|---|
| Always keep one lease for each slot in reserve | Not built. A job would wait hours behind a long one |
| Predict each job's end, and offer its slot just before | Not built. It suits equal jobs only, and no-ops need many leases for each slot |
| **Offer as many slots more as were freed in the busiest 100 ms of the last two seconds** | Chosen. Only after eight passes in a row of under 2 s each |

A lease with no room waits for the longest of those recent runs and 250 ms. Then all that wait go back, with no retry used, and the count starts anew.
That rule also replaced the special case for a lease that a preempting job had overtaken. Memory, devices and the place for a suspect are never offered ahead.

## What each change gained

Servers, worker and jobs shared four cores, beside a busy machine. One run of each, so the last digit means nothing.

| | First 5,000 no-ops, a second | Later ones | Servers' ms for each | Slots busy with jobs of 1 s |
|---|---|---|---|---|
| *A Python client follows each result* | | | | |
| Before | 279 | 362 | 8.2, then 5.2 | 92.7% |
| Leasing ahead | 281 | 403 | 7.6, then 4.6 | 95.6% |
| Parsl; `xargs` | 1,259; 1,990 | | 0.6; none | 99.7% for `xargs` |
| *`bench/short_jobs.py`, which waits for the sweep* | | | | |
| Before | 418 | 655 | 4.6, then 2.1 | 97.5% |
| Leasing ahead, with at most one message in 40 ms meanwhile | 490 | 755 | 3.3, then 1.2 | 98.1% |

We first read the last row against the first, as a doubling. Most of that was the method.

The wrong guess was that the idle slot limited no-ops. The cores were full already, and leasing ahead gained nothing there until it let messages wait.

## At scale

`short-jobs.toml` at x1, with TLS, on three servers of 4 idle cores. Old and new ran in turn. The new code also had the first flat commands, which did not touch grants.

| | Goodput | Jobs ended | A server's cores | Gates |
|---|---|---|---|---|
| Before | 95.58, 95.74, 95.52% | 7.68, 7.74, 7.74 million | 1.62 to 1.69 | Goodput missed |
| After | 98.73, 98.74, 98.70% | 7.99, 7.99, 7.98 million | 1.55 to 1.66 | All met |

One later run at x2 had a goodput of 96.6%, with the rig's busiest thread full. So that scale is not shown.

## What is left

A job now takes 1.35 ms itself, with its namespaces, 1.6 in the worker and 1.2 in the servers, of which a third is compiling. To pass Parsl by a fifth, all three must fit in 2.6.
The worker's profile is flat: four `mkdir`s are a third of its event loop, and copying the mount table a fifth of a start. Only reusing folders and namespaces
would change that, which [confinement](confinement.md) rules out. That was not tried.

The rig counts a job's work from its grant. A job that waits is credited early, but only once, so goodput over a run is unchanged by that.

A later look found 594 and 851 no-ops a second, and changed nothing. The kernel has 42% of the worker's 1.4 ms, which with the job's own 1.2 leaves 0.8 ms for the rest of
the worker and three servers. Removing folders is 19% of the worker, looking up hidden paths 6%, collecting garbage 4% and exceptions' stack traces 3%.
