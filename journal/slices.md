# Slices go to the job that has run least, and only near a sweep's end

## The problem

Without estimates, `corvane.toml` ends after 118 minutes because a 40-minute test may start last. Jobs that checkpoint can take turns instead. But each turn costs a
restart, and a job that has started takes 300 bytes on every replica until it ends, where one that has not takes a bit.

## The rules

`bench/campaign/OrderModel.java` plays one sweep on that scenario's fleet, at a hundredth of its size. Run times are uniform from 1 to 40 minutes; log-normal with a median of
10 minutes and sigma 1, up to an hour; or Pareto 1.5 from 1 to 40 minutes. The total work is the same. Each cell is the minute of the last result, with restarts for each job, as the mean of three seeds.
A restart costs 10 or 60 s. Slices last 10 minutes unless a row says otherwise. "From 2" means only while at most two jobs wait for each that runs.

| Rule | Uniform, 10 s | 60 s | Log-normal, 10 s | 60 s | Pareto, 10 s | 60 s |
|---|---|---|---|---|---|---|
| By index | 118 (0.02) | 119 (0.02) | 138 (0.01) | 138 (0.01) | 128 (0.00) | 129 (0.00) |
| Estimates, exact | 96 (0.03) | 97 (0.03) | 93 (0.04) | 94 (0.04) | 92 (0.01) | 93 (0.01) |
| Estimates, off by 10% | 97 (0.04) | 97 (0.04) | 94 (0.04) | 95 (0.04) | 92 (0.01) | 93 (0.01) |
| Estimates, off by 50% | 119 (0.02) | 120 (0.02) | 130 (0.02) | 130 (0.02) | 94 (0.01) | 95 (0.01) |
| Plain slices | 104 (1.40) | 109 (1.51) | 122 (0.67) | 124 (0.71) | 123 (0.03) | 123 (0.03) |
| Plain slices of 5 minutes | 103 (3.31) | 114 (3.93) | 120 (1.79) | 128 (2.10) | 119 (0.10) | 121 (0.11) |
| Plain, from 2 waiting | 106 (1.04) | 109 (1.12) | 126 (0.45) | 128 (0.48) | 127 (0.01) | 128 (0.01) |
| Paced | 105 (1.28) | 110 (1.39) | 122 (0.59) | 124 (0.62) | 122 (0.03) | 124 (0.03) |
| Paced, from 2 waiting | 106 (0.90) | 108 (0.97) | 127 (0.38) | 130 (0.40) | 127 (0.01) | 128 (0.01) |
| Only for new jobs | 113 (0.54) | 115 (0.54) | 127 (0.36) | 130 (0.36) | 123 (0.03) | 123 (0.03) |
| Least run first | 102 (1.08) | 105 (1.11) | 120 (0.50) | 122 (0.51) | 123 (0.03) | 123 (0.03) |
| Least run first, from 4 | 102 (0.92) | 105 (0.94) | 120 (0.38) | 122 (0.38) | 126 (0.01) | 127 (0.01) |
| **Least run first, from 2** | 102 (0.63) | 104 (0.66) | 123 (0.26) | 124 (0.27) | 127 (0.01) | 128 (0.01) |
| Least run first, from 1 | 104 (0.34) | 106 (0.34) | 128 (0.18) | 129 (0.18) | 127 (0.01) | 128 (0.01) |
| Least run first, from 0.5 | 109 (0.19) | 110 (0.19) | 130 (0.13) | 131 (0.13) | 128 (0.01) | 128 (0.01) |
| Least run first, from 2, 5 minutes | 102 (1.43) | 106 (1.47) | 120 (0.53) | 123 (0.55) | 126 (0.02) | 127 (0.02) |
| Least run first, from 2, 20 minutes | 109 (0.28) | 110 (0.28) | 130 (0.12) | 131 (0.12) | 128 (0.01) | 128 (0.01) |
| Estimates off by 10%, from 2, least run first | 108 (0.72) | 108 (0.73) | 100 (0.26) | 101 (0.26) | 92 (0.01) | 93 (0.01) |
| Estimates off by 50%, from 2, least run first | 106 (0.65) | 108 (0.65) | 134 (0.26) | 136 (0.26) | 94 (0.01) | 95 (0.01) |
| Estimates off by 10%, from 2, most left first | 102 (0.88) | 104 (0.90) | 100 (0.21) | 101 (0.22) | 92 (0.01) | 93 (0.01) |
| Estimates off by 50%, from 2, most left first | 115 (0.60) | 116 (0.62) | 134 (0.20) | 135 (0.21) | 94 (0.01) | 95 (0.01) |

- **Plain** slices send a job to the back whenever any waits. With one waiting, every running job restarts to no purpose.
- **Paced** ones let no more jobs give way in half a slice than are waiting. That saved few restarts and no time.
- **Only for new jobs** stops once all have started. The sliced ones then wait for a free slot, and the long ones among them start late again.
- **Least run first** gives way only to a job that has run half a slice less. It was the quickest on every distribution but Pareto, where no slice helps much.
- **From 2** loses nothing on uniform times and 3 minutes on log-normal ones, with 40 to 50% fewer restarts. It also bounds memory at three times that of the
  running jobs, so sliced jobs need not be paged out to the store. We built this.

We expected slices and estimates together to beat either. They lose to good estimates alone, 108 to 97, because slices hold back the long jobs that were rightly started
first. Ordering by the estimated time left recovers half of that, but with poor estimates it is 9 minutes worse than ignoring them: a job that has outrun its estimate waits
behind all others. So with both options, estimates order only the new jobs.

## Who decides

| Option | Why not |
|---|---|
| The worker, by its timer alone | It cannot know whether anything waits |
| The partition, in its answer to a renewal | It sees only its own share of the sweep, and would have to replicate whom it had asked |
| **The worker's server, from its board** | |

A renewal names the jobs whose slices are over, and those still saving. The server counts both against the waiting jobs until that worker's next renewal, so it needs no
timer. Three servers may each spend the same waiting job, which costs two needless restarts at worst for each.

When a large sweep nears its end, more than half of its running jobs are due at once: four times a lost zone. So a server lets one in 128 go at a time, or 1,024.

A bucket keeps its place in unsaved sets, which may hold jobs that have left it. That was harmless with estimates, and we assumed the same for slices. But a job that left at a change
of priority and came back sliced still counted as new, except on a replica that had restarted. Four hundred seeds of the simulation missed it, and a longer search found it.

## What real jobs showed

A job that has a handler but does not save, and happens to end within its save time, runs again, since its exit may mean only "stopped". We first asked such a job again
at doubling intervals, and two of seven then ran twice. It is now signalled once. Slices of 2 s lasted 2.3 to 5 s while they waited for a renewal, so a short one now asks for its own.

## The rules, as built

- A job gives way only to one of its sweep that is new, or has run about half a slice less. That one must be free to start, at no lower priority.
- A large sweep begins to slice once at most two of its jobs wait for each that runs, or about 1,000 in each partition. Slices pause while a server's
  memory for running jobs is 80% full, since a sliced job takes as much as a running one.
- A job that does not save keeps running, and is handed back at its next save, if any. One with no handler for the signal is not sent it.
- A job that gets the signal and exits within its save time, without saving, runs again and is not sliced again. Exit code 0 may have meant only "stopped", so it is no pass
  however late it comes, nor is a code of `--skip-on`. A failure after the save time stands.
- `--timeout` adds up a job's slices, each as far as its last save. A retry starts again from 0.
