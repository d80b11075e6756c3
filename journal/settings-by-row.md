# A sweep is split by its rows' settings when it is submitted

## The problem

Tests of one campaign differ in cores, memory and urgency. A dispatcher must know those before it grants, but a waiting job is a bit in a set, and its row
lies in the store.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| The client submits a sweep for each combination | No single ID, verdict, rerun or forecast, and no longer saved whole |
| Read the next row at each grant | A job that fits no machine would block those behind it, and a row's priority would mean nothing |
| Read all rows when the sweep is installed | Parses 3 million rows inside log entries, on every replica, and finds a bad cell too late |
| Round memory to a few classes | A job could be killed below, or not fit above, what its row asks for |
| Staging lists rows by their combination, and a partition makes a bucket and a lane for each | |

Holds, cancels, reruns and dependencies already worked on buckets, so they needed nothing. A started job keeps its size in spare bits of its row, which did not grow.

## Figures

Three servers with 12 partitions on one overloaded machine, 3 million rows, one run each.

| Rows | Submit | Hold | Release |
|---|---|---|---|
| Plain | 14 s | | |
| 36 combinations, and estimates | 24 s | 0.6 s | 0.5 s |
| 10,000 combinations, at first | 31 s | 5 to 6 s | 10 s |
| 10,000 combinations, now | 26 s | 1.4 to 2.3 s | 1.8 to 2.6 s |

With the first two sweeps queued, a server's whole heap was 46 MiB. The third added 97 MiB, for 120,000 lanes and their sets. Hence the limit of 10,000, and
a refusal by the heap. With estimates each bucket searches the classes of length, and under a sweep's cap each grant changes every lane, so those allow 1,024.

## What we got wrong

- Each line of a large sweep took its own turn in its queue, so 200 sizes would have had 200 turns against other jobs' one, and a size with only short jobs
  would have run beside another's long ones. Now a sweep's lines share their turns, and the longest job leads.
- A batch's list of buckets was copied at each change, scanned from the front, and joined one by one. All three were quadratic.
- The check that refuses a sweep for good counted its lanes once, and the one that says "try again" twice. The simulation found a sweep between them, which waited for ever.

## The rules, as built

- They need `--each` or `--product`. A bad cell refuses the whole sweep, by its line and column.
- Priority decides the order as between sweeps. Among equals, wider jobs and those with more memory tend to start first.
- `status`, `explain` and the export show each job's own settings. `prioritize` replaces a row's priority.
- The rows may have 10,000 different combinations of slots, memory and priority, or 1,024 with estimates or `--max-running`. Each combination takes
  up to 3 KB of a server's heap for each partition, and a sweep that would take over 9% of a heap is refused. Round measured values, such as memory to 256M.

In the API, stage rows with `slots_column`, `memory_column` or `priority_column` in the options. A blank cell then leaves the job's own setting.
