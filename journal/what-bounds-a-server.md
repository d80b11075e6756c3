# What bounds a server

## The problem

Three servers of 4 cores missed one latency gate of `zone-squeeze-short.toml` at x2, and `rig bench` had not moved since 0.3.0. We expected to blame protobuf's finishes and grants, and the unpooled arrays of entries.

Figures are single runs on a busy host, with 2 cores for each server. Where three builds or settings are compared, they ran **side by side**, as the three servers of one cluster.

## The profiles

| Share of a server's CPU, % | `zone-squeeze-short` at x1, from 70 s | `rig bench` | With 4 checkpoints |
|---|---|---|---|
| Replicas | 25 | 31 | 24 |
| The compilers | 12 | 23 | 18 |
| Workers' sockets | 16 | 6 | 8 |
| Peers | 11 | 5 | 16 |
| The front | 10 | 7 | 10 |
| Callers, and parsing their jobs | 8 | 8 | 4 |
| The log | 7 | 4 | 10 |
| RocksDB's writes | 2 | 12 | 6 |
| The collector | 6 | 3 | 3 |

Under the fleet's load a fifth is the kernel, no function has over 2%, and parsing and encoding finishes and grants takes about 2%. At x2 half of the cores are idle. **So the gate was missed by waiting, and not for want of CPU.**

## What each change gained by itself

| Change | Gain |
|---|---|
| [No loop rests](one-tick.md#near-saturation-and-the-end-of-the-tick) | The median submission falls from 27 to 16 ms, for 2% more CPU |
| A layer of writes is emptied once it is stored | At x1, promotion falls from 6.9 to 2.3 and 3.1 MB/s, and copying from 17 to 10. A short run has one marking, and not two or three |
| Only the command is parsed of a job that follows its like | In `rig bench`, parsing takes 1.3 µs a job and not 2.3. At x1, the callers' loop takes 0.081 core and not 0.090 |

The second came from sampling the objects that outlive a collection. Saves' images, which are needed for a moment, were a quarter of the samples. A layer's table is old by the time of its save, and
until the next marking G1 takes all that an old object points to for live. So nearly every image was copied until it was old too. Each marking ends in eight mixed collections, of up to 95 ms.

With all three, x1.4 with both faults had a worst submit p99 of 100 ms and a read p99 of 72, in one run. Before, it had 580 and 125, and with only the tick off 200 and 134. Stalls of the shared disk make such runs differ by that much. **Checkpoints' p99 missed in every such run,** at 7 to 10 s.
`rig bench` on 6 cores went from 156,000 to 166,000 a second, which is within its noise.

## The collector's flags

Each young pause scans the cards that point to survivors again. If that takes it past its goal, G1 shrinks eden, and pauses more often. So we tried promoting sooner, side by side with the default.

| Time paused, ms | Default | At the second collection | At once |
|---|---|---|---|
| `zone-squeeze-short` at x1, 30 s | 532 | 311 | |
| Again | 797 | 417 | 169 |
| At x1.4, 110 s | 4,060 | 3,561 | |
| `release-day-short` at x0.5, 30 s | 338 and 377 | 327 | |
| Again | 339 | | 232 |

Promoting at once looked best, until a whole short run had three markings in place of one, with mixed pauses of up to 125 ms. Its worst submit p99 was 659 ms, though the rig fell behind.
`G1MixedGCCountTarget=32` made three times as many mixed pauses, of about 27 ms and not 40, and the longest was no shorter. The figure of 3,561 has it too. With both that and promotion at the second collection, a whole short run's worst p99 was 208 ms, on a busier host.
Neither showed a better tail, so we changed no flag.

## What failed

| Tried | Result |
|---|---|
| "Store a passing message in no long-lived object". A profile with G1's buffers cut to one card put 18% of dirtied cards in three such stores | No fewer cards were scanned, and workers' loops took 0.168 core against 0.165. Netty's own stores dirty most of the rest. Reverted |
| Compiling with no uncommon traps; eight times the thresholds | Neither stood out from the noise of `rig bench` |
| Blaming reused log files, since a server's `write_bytes` doubles once they are | The disk's own count rose by under a tenth |

## What is left

**`rig bench` is bound by the servers' CPU, and much of that is their warm-up.** They took 5.8 of their 6 cores, and the driver 0.9 of its 4. No pacing rule held them.
A lifecycle costs 37 to 43 µs after the usual 6 s, and 22 µs after `--warmup 45s`. The benchmark keeps its 6 s, which the peers have too. Three times PostgreSQL's rate needs 21 µs.
Flat finishes and grants would save under a tenth by the profile, and were not built. RocksDB spends 7% on compressing commands that are random, and on their checksums.
With 4 checkpoints these 6 busy cores did 52,000 and 63,000 a second, as much as 8 idle ones on another host, whose limit is therefore probably [its disk](lifecycles.md#the-disk).

**Garbage is unchanged,** at 141 MB/s for x1 of `zone-squeeze`, and 170 for x0.5 of `release-day`. Of the first, 39% is the arrays of peers' messages, workers' messages and shipments.
Pooling them would bring it to about 86, but they cost 2% of the CPU, and slices of an entry reach the log, the rules and replies, so no one owner could free it. They are still not pooled.

**A server takes 0.9 core at x1 besides its compilers, against a floor of 0.19.** Sockets, TLS, peers and the log take 0.35 of that, and the rules, reads and the front as much again.
Its tail is set by the collector's pauses, the shared disk's stalls, and the seconds in which a compaction and the compiler meet a mass expiry.
