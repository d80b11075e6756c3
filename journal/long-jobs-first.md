# Long jobs start first, by fixed classes of length that are listed in the store

## The problem

A campaign ends with its last result. In index order, a 40-minute test may start last, and `corvane.toml` took 120 minutes where an
ideal scheduler with that order needs 117. Only another order could help. But a waiting job is a bit in a set, so there is nothing to sort,
and a sweep is dealt over partitions that know nothing of each other.

## Which classes

A list-scheduling model ran 12,000 jobs on so many slots that the work would fill them for 1.5 times the longest job. The table has how much later than that the
sweep ended, in percent, as the mean of five seeds. Each cell is for estimates with a log-normal error of sigma 0; 0.1; 0.5.

| Order | Uniform, 1 to 40 min | Log-normal, sigma 1, up to 2 h | Pareto 1.5, 1 to 40 min |
|---|---|---|---|
| By index | 43; 43; 43 | 48; 48; 48 | 52; 52; 52 |
| Sorted by estimate | 11; 13; 42 | 0; 0; 4 | 1; 1; 3 |
| 4 classes with equal counts | 15; 23; 49 | 7; 7; 6 | 8; 8; 5 |
| 8 classes with equal counts | 11; 15; 45 | 1; 1; 4 | 1; 1; 3 |
| 8 classes of equal width | 11; 16; 47 | 6; 7; 36 | 6; 7; 29 |
| A class for each factor of 4 | 30; 36; 44 | 2; 2; 13 | 2; 3; 5 |
| 1 for each doubling | 15; 21; 45 | 1; 1; 5 | 1; 2; 3 |
| 2 for each doubling | 9; 15; 43 | 0; 1; 4 | 1; 1; 3 |
| 4 for each doubling | 9; 12; 43 | 0; 0; 3 | 1; 1; 3 |
| **8 for each doubling** | 10; 12; 43 | 0; 0; 4 | 1; 1; 3 |

Equal counts and equal widths both need every row before the first can be classed, and rows are staged in pieces at any server. Fixed
bounds do not. Four for each doubling order as well as a sort. We took eight for the forecast, which knows only a job's class: rows
that all say `10m` are then misjudged by 4% at most, not 9%.

Two things surprised us. With uniform times even a perfect sort is 11% late, as the third wave then starts all at once. And there,
estimates that are off by 50% gain nothing, while with a long tail they gain nearly everything.

## Where the order is kept

These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| The client sorts the rows | Indexes would change, and partitions would still drift apart |
| A priority for each class | It would pass other sweeps and other queues' shares |
| A bucket and a lane for each class | 43 times the lanes for 1 to 40 minutes, and each hold, cancel and save would handle them all |
| Staging lists the rows by class in the store, and a bucket remembers one block of that list | |

The next job is a function of the bucket and the list, so the place in the list is never saved, and a release or a restart simply finds it again.
Reruns share their original's rows, and so its list. The price is that a bucket is no longer a few ranges: while the sweep runs it takes up to
2 bytes for each job, as its set of results does.

A lane's hint has the class of its next job, and a grant stops where another partition's is longer. Without that stop, a machine with 64 free slots
would fill them from one partition, short jobs included. A spread sweep needs lanes of its own for this, so it takes turns with its queue from 1,025 jobs, not 10,001.

`--like` joins in the client, at 8 bytes for each earlier job. So it serves exports and other clusters too, and no server holds a table of rows.

## Two misses that were the measurement's

The first runs ended after 102 minutes as one sweep, and 116 in 20 queues, against a model's 97 and 111. Their 160 machines had drawn 6% too few slots, and the second ran at
30 times the speed, where a lease of 5 s stands for 150 s. With 400 machines at 20 times, three seeds came within 1.5 minutes of the model.

The 111 remain. Under equal shares the largest queue starts its long jobs late, so an underestimate ends last. In the model exact
estimates give 101, and slices on top give 111 again. Only weights in proportion to the work help, and those are the user's to set.

## The forecast

The old forecast supposes that waiting jobs are like those that have started, which this order makes false. The new one plays the classes out on
at most 64 slots, and scales the estimates by the run times so far.

That scale is biased. The jobs that start first are those whose estimates err upwards, so they run shorter than their estimates, and the rest do not.
A shortfall of up to 15% is therefore ignored at first. We first corrected only downward scales, and a sweep that ran twice as slow as its estimates was
forecast 11% early at 15% of its duration. Estimates that are twice too long are the slow case: the test expects 10% only from half way.

## In short

A sweep with estimates starts its longest jobs first. Staging lists its rows in the store by **class of length**, and a partition reads
that list one block at a time. Its hints give the class of its next job, and a grant stops where another partition has a longer one.

Staging also lists rows by their slots, memory and priority, if those come from columns. A partition splits such a sweep into a set of indexes for each
combination, and each set waits in its own lane. The sweep still takes one turn in its queue.

## The rules, as built

- Both work with `--each` and `--product`. With `--array 1-N`, `--like` matches by index. Rows keep their indexes, and a rerun keeps their order.
- `--like` takes the longest run of the earlier rows that agree in the `--match` columns, or without `--match` in all columns that both
  sweeps have. Only jobs that succeeded or failed count. A repeat with the same `--key` keeps the first estimates.
- A job that lost its machine goes first. Then come rows with no estimate: a blank value, or no match.
- While `--after-each` is still freeing a sweep's jobs, the order is rougher: a machine may fill its slots with the longest of one partition.
- Estimates within about 9% of each other count as equal. They limit nothing: `--timeout` does that.
- The order is within the sweep. Priorities and fair shares come first, and a sweep of more than 1,024 such jobs takes turns
  with the rest of its queue.

Rough estimates are enough when a few jobs are far longer than the rest. When run times are spread evenly, errors of 50% lose the whole gain.
[Campaign speed](../docs/campaign-speed.md#the-last-result) has the measured gains.

In the API, stage rows with `estimate_column` in the options, or with `row_estimates` and an `estimate_ms` in each row. Such rows need no columns.

## Second runs in a run that is sped up

0.4.0 ended the scaled-down `corvane-ordered.toml` six minutes later than 0.3.0. Jobs started at the same times, but some failures got their verdict 36 s after their exit.
`--speed 20` leaves `Blame.QUICK_MS` at a minute, so half of all failures count as quick, where at full length almost none would.

| Side by side or in turn, on a busy host | Minutes | Goodput, % |
|---|---|---|
| 0.3.0 | 96.7; 97.8 | 99.82; 99.83 |
| 0.4.0 | 103.0; 104.3 | 99.67; 99.68 |
| 0.4.0, with no failures in the release | 97.2 | 99.76 |
| 0.4.0, with `QUICK_MS` at 3 s | 97.6 | 99.85 |

The rig should scale that time, and does not yet. The cost is real for a campaign whose jobs take under a minute: up to about a minute at its end.
