# A lean path for workers, and what still limits capacity

## The problem

Three servers of 4 cores were at their limit at x1. The profile was flat: the largest part, 37%, was the event loops that workers shared with callers,
and each gRPC stream kept about 24 KB that the collector had to scan.

## The transport

| Option | |
|---|---|
| gRPC streams through Armeria | The loser, in commit 359f3ef. It stays for other languages, as an adapter |
| A port of its own for workers | Not built. Every firewall rule and address list would change |
| **Frames on the same port,** chosen by the first bytes | Kept. One connection can carry many workers, and any call of the API |

On like VMs, each with a steady fleet and TLS, one run each:

| Build | Scale | A server's cores | Submit p99 of the worst 10 s |
|---|---|---|---|
| 359f3ef | 1 | 1.7 | 118 ms |
| Frames, leases in pages, and one exchange in 5 s | 1.5 | 1.7 | 169 ms |

These changes were not measured apart. A live heap of 507 MB held 1.5 million running jobs, but those machines shared their connections.

## The collector

Each is one or two runs on three servers, before leases lay in pages. The p99 is the median of each second's.

| Collector | 4 cores, x1.5 | 8 cores | Verdict |
|---|---|---|---|
| **G1** | 90 to 150 ms; pauses of 25 ms | x2.5: 105 ms | Kept |
| Generational Shenandoah | 140 to 240 ms; pauses under 16 ms | x2.5: 130 to 200 ms | A tenth more CPU. **It crashed two servers** with SIGSEGV in its marking, in Temurin 25.0.3, as 2.5 million leases ran out |
| ZGC | Not run | x3: about 1,000 ms, before the exchange in 5 s | Its heap gets no huge pages where `shmem_enabled` is `never`, as here. On 2 cores it doubled the p99 |

The other two are launcher flags, so no commit holds them: `-XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational`, and `-XX:+UseZGC -XX:-UseCompressedOops`.
Taking the pauses away did not lower the p99, which was our first wrong guess.

## What the slow entries were

We logged every task over 15 ms and every entry over 70 ms, and laid the three servers' logs side by side.

- **Every ten seconds one pair of servers took 200 ms longer, with no loop busy.** The hosts use BBR, which then all but stops a connection to measure its
  round trip. Links between servers now ask for CUBIC. That pattern went, but the worst window did not improve, because of the next.
- **Every five seconds the fleet sent up to ten times its mean.** A renewal that joined another message moved its worker's phase for good, so the bursts of a cold
  start stayed. Renewals now keep their phase, which costs more messages.
- **Spreading the links' reports over the beat,** in place of sending them together, gave 462 and 203 ms in the worst window against 344 and 119 ms. It was not kept.
- **Credit swung.** One slow second halved it, and the saves that had waited then came at four times the usual rate and made the next. Checkpoints took 30 to 80 s at
  loads that had been held. It now waits for three slow seconds, and creeps past the last safe level.

## Credit against the old windows

Near saturation credit lost. One run each, on the same VMs:

| Load | Windows on each link | Credit |
|---|---|---|
| 3 × 4 cores, x1.25: worst submit p99, and checkpoint p99 | 508 ms, 5 s | 1,326 ms, 41 s |
| 3 × 8 cores, x2.5 | No such spikes | Spikes of 2 to 3 s |

Saves that have waited all come at once when the level rises, and the level learns of it a second later. They are now granted at an eighth of the level while most links
queue. On other VMs x1.25 then gave 653 ms and 31 s, so **checkpoints are still slower near saturation than before.** Credit stays for what it does past
capacity. Whether that is the better trade is not settled: it needs alternating runs on quiet machines.

[Load that feeds itself](load-that-feeds-itself.md) carries on from here.

## Twice the capacity, and a lost server

With checkpoints held back, renewals alone kept the two servers so busy that the lease clock ran slow. The longest requeue took 98 s at x2 and 113 s at x2.5, which breaks promise 5.
Having workers renew every third of a lease in place of every sixth, while the server is behind, gave 42.9 and 45.2 s at x2. It does not help a server that is starved
from outside and has few workers, where the audit still saw 69 s. [A new lease clock](lease-clock.md) mended that.

## The beat, in numbers

A message or an entry costs about the same whatever it holds, so a server sends on one beat (see `Linger`), and what follows shares packets and syncs. The beat is 1 ms
with up to 50 workers, and slows to 10 ms at 500. On a busy link, submissions and reads take the next beat, and all else every fifth. With more than 20 partitions,
results, checkpoints and renewals wait longer, up to every 25th. A command that finds its link quiet takes the next.

A worker's checkpoints wait for a message that goes anyway: half a second for each 250 workers on its server, so that from 2,500 they leave with its renewals.
Such a server reads its workers' sockets every 4 ms, sends a lease together with the receipt for the result that made room for it, and lets credit ride on answers.
If it dies, each worker goes to another at its next renewal, so the others see no burst.

Workers pick their server at random, but stay where a failure has driven them. So a server with 500 or more, and 5% more than the mean,
**points** up to 500 a second to emptier ones, unless an entry has been slow in the last 5 s.
