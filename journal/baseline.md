# The baseline

Commit 34ff628 is the baseline: it is where the whole system first worked. This page compares it
with the later commit d2601a5, and records how it fared in a scenario.

All figures come from a VM of 32 AMD EPYC cores that ran nothing else.

## Throughput

Each commit was built beforehand. They then took turns, baseline first, three times each, with no
warm-up round. A turn ran these two, for K=0 and K=4 checkpoints a job, deleting the folder after
each:

```sh
./squall rig bench --server-cpus 0-7 --driver-cpus 8-11 --dir /tmp/b
./squall rig bench --server-cpus 0-7 --driver-cpus 8-11 --dir /tmp/b --checkpoints 4
```

The first turn came straight after the scenario runs below. All twelve runs reported `verified`.

| Turn | Commit | K | Lifecycles/s | Server CPU s per 1,000 | Submit p99, ms |
| --- | --- | --- | ---: | ---: | ---: |
| 1 | baseline | 0 | 127,699 | 0.0606 | 240.9 |
| 2 | d2601a5 | 0 | 131,744 | 0.0575 | 203.0 |
| 3 | baseline | 0 | 139,248 | 0.0550 | 207.9 |
| 4 | d2601a5 | 0 | 199,367 | 0.0372 | 127.9 |
| 5 | baseline | 0 | 192,623 | 0.0397 | 165.5 |
| 6 | d2601a5 | 0 | 204,491 | 0.0363 | 107.5 |
| 1 | baseline | 4 | 47,597 | 0.1612 | 239.7 |
| 2 | d2601a5 | 4 | 56,484 | 0.1225 | 184.4 |
| 3 | baseline | 4 | 50,860 | 0.1446 | 221.4 |
| 4 | d2601a5 | 4 | 64,581 | 0.1076 | 163.8 |
| 5 | baseline | 4 | 62,961 | 0.1110 | 181.0 |
| 6 | d2601a5 | 4 | 55,633 | 0.1324 | 205.3 |

The medians, baseline then d2601a5, are 139,248 and 199,367 lifecycles/s at K=0, and 50,860 and
56,484 at K=4. **They do not establish a gain.** The ranges overlap, and the baseline's own figures
rose with each turn, which favours the commit that runs second.

Three earlier runs of the baseline on a freshly started VM gave 79,553, 121,375 and 227,745 (K=0)
and 29,959, 37,460 and 66,062 (K=4). They too rose from run to run, probably because first use of
the VM's memory is slow. That is not proven.

## Zone squeeze

Three rigs, each with three servers, were started side by side on one disk, at the baseline:

```sh
timeout 740 ./squall rig run scenarios/zone-squeeze.toml --scale S --port P --dir D \
  --server-cpus A --driver-cpus B
```

| S | A | B | P | Outcome |
| --- | --- | --- | --- | --- |
| 0.2 | 0-3 | 4-5 | 21000 | Cut short, no verdict |
| 0.4 | 6-13 | 14-16 | 22000 | Cut short, no verdict |
| 0.8 | 17-24 | 25-31 | 23000 | Every promise held, two gates missed |

**The baseline was not shown to meet every gate at any of these scales.** No scale between them was
tried. Nor would a smaller one have helped: a new machine that picked the dead server waited 4 s
for it, and that gate was missed in the same way at scale 0.02, before the wait was shortened. The
largest scale at which the baseline kept every promise is 0.8.

The runs at 0.2 and 0.4 say nothing about the servers: the rig's own fleet and client processes
stopped, and nothing was measured. Their logs were not kept, but 0.2 failed the same way on another
machine, where the checker refused both parts at the start. The rig summed a scenario's weights in
parallel, so the rounding depended on the number of cores, and parts pinned to two or three cores
disagreed with the checker about the scenario. Seven cores agree with 32. The rig now sums in order;
these two scales were not measured again.

So the run at 0.8 most likely shared the disk with no other load:

| Figure at 0.8 | Result | Gate missed |
| --- | --- | --- |
| Goodput | 99.371% | |
| Leases | 0 lost on healthy machines, 0 stale reports rejected | |
| Requeue, s | p50 31.039, p99 31.039, max 37.15 | |
| Submit, ms | p50 14, p99 103, max 1,072, worst window's p99 293 | 100 ms in the worst window |
| First job, ms | p50 27, p99 4,231, max 4,509 | 1,000 ms at p99 |

The rig reported that it fell behind in that run, so these figures may be worse than the cluster's.
