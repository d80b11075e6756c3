# A busy sweep's forecast is shared for a second

## The problem

With 500 watchers, counts should take under 50 ms. They did, except when 100,000 jobs ended together.

## What the profile showed

Counts were not the cost. One read in five asks for the forecast, for which each partition walks its running jobs to list their
ages. Callers shared a read only while one was under way, so the walks ran almost back to back, on the loops that apply the log.
They were three quarters of those loops' samples over a minute.

| Option | Against it |
|---|---|
| Keep the ages up to date at each grant and result | Work on every job's path, on every replica, whether or not anybody watches |
| Keep the walk's result in the partition | Old ages beside new run times count a job twice, most of all in a burst |
| Keep the finished forecast at the front for a second | Taken, from 1,000 running jobs up. Counts and notes are still read afresh |

## What it gave

p99 in milliseconds on five cores, for three spells of 15 s on one cluster. The first spell meets servers that are still compiling.

| All jobs end together | First | Second | Third |
|---|---|---|---|
| Before | 631 | 121 | 19 |
| Before, again | 170 | 93 | 35 |
| With the shared forecast | 354 | 74 | 155 |

So alone it did not mend the burst. In a second profile no code stood out: for about half a second the three servers and the
workers took all five cores. Collector pauses in such bursts took 20 to 80 ms. A burst is over 1% of the time, so it sets the p99. The figures in
[campaign speed](past-runs/campaigns.md#many-watchers) also include a later change, by which a loop's replicas take turns to apply. They
meet the aim once the servers are warm, and miss it in the first spell.

Counts could be answered from a second-old copy too, which would hide any burst. But a call must see every call that was answered before it.

## The dashboard under load

It stays quick under load. With 3.2 million jobs, 75,000 of them running, and a hundred viewers on one server, a page
opened in 0.4 s. The slowest of its calls took 26 ms at the median and 313 ms at the 99th percentile. That is one run of
`squall rig run` over TLS, with three servers sharing six AMD EPYC cores; 99 of the viewers were a script that made the
pages' calls.

Finding things takes little, with 200,000 unfinished sweeps in 20,000 queues. These are medians of 21 calls with `curl`, on a busy
machine that three servers shared:

| Call | Takes |
|---|---|
| A page of 25 sweeps | 18 ms |
| A search that reads every name | 33 ms, and 0.15 s of CPU on all servers together |
| The one late sweep, behind 1,000 with deadlines | 12 ms |
| A page of queues | 14 ms |
| Jobs outside sweeps, when there are none | 0.15 s |
