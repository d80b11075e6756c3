# Run times, by one rule

## The problem

Three clocks gave run times, and each was wrong somewhere.

| Seen | Cause |
|---|---|
| A job of 6 s had run for 3,606 s | A server's wall clock stepped, and an election fell in the same attempt ([hosts-7](bugs/hosts-7.md)) |
| `status` said 9 ms for a job whose CSV row said 206 ms | A sweep's histogram used the lease clock, which has steps of 200 ms |
| JUnit gave 0.23 s to a job that had worked for 8 s | Reports took the last attempt, which had resumed from a checkpoint |
| A lost attempt had run for a whole lease longer than its machine lived | Its end was the lease's |

## The rule

An attempt's time is its worker's figure, from a monotonic clock. Without one it is "at least" what the lease clock counted until the
worker was last heard from, less a tick. A job's time is the sum of its attempts'. `AttemptClock` writes these, and `RunTime` reads them.

## Options

| Option | Outcome |
|---|---|
| Believe the wall clock within 2 s of the lease clock, or after an election or a stall | That was 0.3.0, after three patches. A step and an outage leave the same log, so we had written that no fix was possible. The mistake was to want an exact number. |
| A new field with the time, on every attempt | Not built. Old records and exports lack it, so readers need the difference anyway, and every result would grow. |
| The bound as `endedMs` | Not built. After an outage a lease would seem to have ended early, and the audit checks that moment. |
| `leastRunMs`, only where the worker gave no figure | Chosen. An ordinary result is no larger, and leaders no longer report stalls. |

A job lists 20 attempts, and one with slices may make more. So an attempt that is dropped leaves its time with the next.

## What it costs

- A worker's figure is believed, unless it is negative or longer than any duration that Squall takes. It includes the setup and finally scripts.
- A lost attempt's bound may be short by the time between two renewals.
- A sweep's `heldMs` still counts a lost attempt until its lease ended. The forecast needs that, as it counts such a job as running.
- Entries of formats up to 7 are replayed by the old rule.

## CPU time and memory

These are the last attempt's. A peak under about 100 MiB is known only from samples, so a job that ends within 50 ms shows none.
