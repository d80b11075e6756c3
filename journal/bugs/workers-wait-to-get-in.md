# Past capacity, a dead server's workers lost their leases

overload-1 and inherited-54, found by a model that tested overload. Mended at both measured sizes. **It is open for a longer line.**

**How it showed.** `release-day-short.toml` with TLS at scale 0.6, on three servers of one core, of which one is killed. Tens of thousands of healthy machines' leases ran out.

**Cause.** The survivors took in about 250 workers a second, so the last waited for longer than their leases had left. A busy core is shared equally among threads. The one loop for workers got about 15% of it, as did the compiler, the callers and the replicas, and its usual traffic needed 10 to 12%. Nor did expiry know of the line.

**Fix.** A server has at least three loops for workers. And for 10 s after a worker has waited a second for its handshake, that server's ticks carry a grace of a third of a lease. Unlike a clock that stands still, a grace cannot add up over leaders, and delays no requeue once the rush is over.

Healthy leases lost in three runs each, on quiet hosts of 32 cores, with two or three clusters side by side:

| Change | One core at 0.6 | Two cores at 1.5 |
|---|---|---|
| None: 7a0e92a5 | 27,136; 35,633; 29,927 | 0; 0; 0 |
| After 5 s of a rush, refuse callers and stop the clock for 12 s | 11,765; 189; 29,621 | 0; 0; 0 |
| Three loops | 37; 0; 0 | |
| Four loops | 12,595; 0; 0 | |
| Five loops | 83; 199; 31 | |
| Two, three or four loops, and the clock stopped for 10 s | 0 in all nine | |
| Two loops and the grace | 0; 0; 0 | 0; 0; 0 |
| **Three loops and the grace: b5d15184** | **0; 0; 0** | **0; 0; 0** |

**Wrong guesses.** Refusing callers frees little, as a refusal costs their loop about as much. More loops are not better: with eight, in one run, the replicas starved and requeues took 98 s. Lowering the priority of callers and compilers lost no lease in one run, but starved the workers that make plain calls, and only root can raise it again.

**Cost.** In those last six runs no promise broke, and the rig had proof of every requeue within 60 s. Its reads lag there, so its figures are upper bounds: 28 to 39 s at the median. At one core about 450,000 jobs were refused at least once, and the median submission took 28 to 37 s. With two loops it took 15 to 26 s; the third is slack for leases. In a rush, a requeue or a retry may come 10 s later.

**Tests.** `LateRenewalsTest`: `aDeadServersWorkersKeepTheirLeasesThoughTheyWaitForOverALease` and `aVanishedMachinesJobIsRequeuedInTimeThoughWorkersWaitForEver`. Only the rig shows what the loops gain.

**Still open.** A worker that waits past its lease and the grace loses its jobs: `andThoughTheyWaitForAMinute` is expected to fail.

**Why no rule of expiry closes it.** Before its handshake, nothing shows which leases a connection holds. So to a partition, a worker that has waited for a minute and a machine that vanished a minute ago are the same, and promise 5 requeues the second's jobs. A slow enough server makes the line as long as you like.
Nor is there room for a longer grace: [a requeue's worst case](../../docs/architecture.md#one-expiry) already takes 57 s of the 60. The loss costs work, and no verdict but that of an `--at-most-once` job.

**Left to try.** `docs/limits.md` called a wait of a minute a limit, and a model that reviewed the page showed that it is none.
A worker in a server's line has a socket there, and a vanished machine opens none. It could use a second connection that is opened
beforehand, or a renewal that is signed with the lease's secret and needs no handshake. Neither was built, for lack of time.
