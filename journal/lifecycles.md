# What a lifecycle costs

`squall rig bench` was to do twice the lifecycles of the better peer, at half its CPU for each. Commit 9629719 was first run beside
the peers on a busy machine, once: 2.4 and 2.2 times PostgreSQL's rate with 0 and 4 checkpoints, but at 0.53 and 0.55 of its CPU.

Trials below are single runs of 12 s on idle VMs, with no checkpoints unless they say so. Runs differ by about 5%, and VMs by more, so
only figures in one row or table compare. Rates are thousands of lifecycles a second.

## Page faults

The profile had looked flat, until it showed the kernel too: 35% of a server's CPU went to page faults. G1 grew the heap to 4 GB around
350 MB of live data, so most new objects went to memory never touched before, which is slow on a VM.

| One VM | Rate | CPU-s per 1,000 |
|---|---|---|
| G1 as it was | 170 | 0.044 |
| With huge pages | 211 | 0.035 |
| And a young generation of 384 MiB, in a heap of 8 GiB | 221 | 0.033 |

| Another, with huge pages and 8 GiB | Rate | CPU-s per 1,000 |
|---|---|---|
| **G1, young at most 512 MiB** | 247 | 0.029 |
| G1, young 128 MiB | 210 | 0.035 |
| ZGC | 178 | 0.041 |

On a third, generational Shenandoah did 199, or 224 with a soft limit of 1 GiB, where G1 did 235. A heap of 40% of a large machine had
also turned compressed pointers off.

## Work done twice

| Was | Is | Share of a server's profile |
|---|---|---|
| A lease was serialized by its partition, parsed by the front, measured and serialized again | Its bytes are passed on, and neighbours share the encoding of their settings | About 10% before, 4% after |
| A result was an object until a save sorted and copied it | It is written straight into its piece | About 4% before and after: no gain shown |
| A peer's frame was copied to the heap, then to the socket's buffer; a checkpoint was copied to be checksummed | Neither is | 4% before, with 4 checkpoints; not profiled after |

The profiles come from different machines, and none of these gains stood out from the noise of a single run.

Four settings then made messages fewer: answers to a busy worker wait 5 ms, grants are larger, an entry leaves early at 256 KiB rather
than 48, and 8 cores get 4 replica loops rather than 6. Together they took 241 to 246, which is noise, and with 4 checkpoints the best
2 s from 77 to 94.

## The disk

With 4 checkpoints the rate often fell from 90 to 30 after about 14 s. That was when the log was first trimmed, on a file system mounted
with `discard`, so we blamed the deletions. **That was wrong.** The kernel counted no discards then, and the fall came just the same
with nothing deleted. That VM's disk took 1.3 to 2 GB/s for about 12 GB, and then 400 to 500 MB/s; `dd` showed it too. Three replicas
write 14 KB for such a lifecycle, so that allows 30.

It depends on the host. On one VM the default log of 8 GiB gave 71, 52 and 53 over 20 s, with cores idle. That is behind the baseline
commit, whose log is 4 GiB, at 69, 62 and 64. With `SQUALL_SERVER_RAFT_LOG_MIB=2048` it gave 90 and 79, and 18 in a run that the host
disturbed. Presumably the host never writes out what is deleted soon. On the next VM there was no fall: 85, 86 and 72 by default, 90, 68
and 77 with the small log, and 65, 63 and 50 for the baseline.

## Tried and left out

| Idea | Result |
|---|---|
| An ahead-of-time cache with method profiles, for servers | 231 against 221; 84 against 71 with 4 checkpoints. The plateau is the same, and each build would need a training cluster and 90 MB |
| That cache, with the JVM's usual deep inlining | 161: profiles do not make compiling cheaper |
| Nine compiler threads; fewer loop optimisations | 231 and 236, against 235 |
| One entry in flight on a link, not two; results waiting 20 ms | 209 and 207, against 221 |
| All busy links sending on one beat of 10 ms | 244, against 246 |

## PostgreSQL's schema

We had compared with a job in one row, in full pages. These are single runs of 12 s, in thousands a second, with other work on the VM's other cores.

| Schema | Checkpoints | Fill factor: rate |
|---|---|---|
| One row | 0 | 100: 55, 78. **70: 110**. 45: 76 |
| Payload apart | 0 | **100: 102**. 45: 102, 99. 25: 95 |
| One row | 4 | 100: 23, 23. 30: 25. **10: 26, 27, and 30 with 500 jobs a statement** |
| Payload and checkpoints apart | 4 | 100: 19. 45: 17. 25: 21, 20, and 24 with 500. 10: 24 |

Tuning took our lead without checkpoints from 2.3 times to 1.6. We expected the split to gain most with checkpoints, and it lost: presumably because each one then costs an insert
and an index entry as well as an update. A split that updates checkpoints in place was not tried.

A new profile of Squall was as flat as before, and nothing was changed for it. Applying entries takes 26%, peers, the front, workers' transport, the log and RocksDB's flushes 8 to 10% each.
With 4 checkpoints peers take 21% and the log 14%. Four times PostgreSQL's best would need 0.016 CPU-s for 1,000, under half of today's.

## Still open

- The log could be trimmed early once no running job's checkpoint is in it and no replica lags. That would serve both loads with one cap.
- What is left is flat: applying entries 20%, clients' transport 20%, the store 14%, compilers about 13%.
