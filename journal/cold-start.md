# Starting on a quarter of a core

## The problem

The audit restarts a server under load with a quarter of a core. It took two minutes to listen, and then answered 1% of its calls.

## What we found, in order

Each row is one run of `quarter-core-start` on a crowded machine, and adds to the row above. The audit asks for half of the calls to be answered.

| Change | Listens after | Least answered in 20 s |
|---|---|---|
| As it was. The main thread got a twentieth of the process's time, once the replicas had started | 120 s | 1% |
| The port opens before the replicas start; a start-up cache cuts the start from 4.7 to 2.5 s of CPU | About 14 s | 7% |
| While it catches up and its loops are slow, it answers 503 at once | The same | 27 to 38%, in three runs |
| The accepting thread itself refuses a plain HTTP connection that has waited 0.75 s | The same | **90 and 89%** |
| The same with TLS, where that cannot be done | | **26%**, and it had not caught up after two minutes |

Even a refusal costs 1.7 ms in the interpreter. The quick compiler needs about 4 s of CPU to warm a server, and as one thread among ten it gets that in three minutes.

## What failed

| Tried | Least answered |
|---|---|
| Keeping stale methods in the compiler's queue for 10 s | About 30% |
| Three quick compiler threads, and ten times the thresholds for the optimising one | 34% |
| One of each, with those thresholds | 42% |
| No optimising compiler at all | 92%, but the server would stay slow for good |

The cache can also replay the compiler's profile from training. In `poll-storm.toml` that warmed servers sooner, but left them slower: the worst p99 was 70 to 75 ms
against 45 to 56 ms without it, in three runs each. We suspect that JDK 25 puts off optimising whatever training found lukewarm. It was left off at first.

The cache costs the build about 15 s, and 100 MB unpacked.

## A cold start under the full load

In its first minute a server's optimising compiler takes 0.4 to 0.7 core, about 25 s in all, and its other threads run slower code. Each run below had three servers with different options under one load,
on ten cores of a busy host that they shared with the rig.

The suspicion above was right: `Tier0ProfileDelayFactor` and `Tier2ProfileDelayFactor` put off what training found lukewarm 100 and 250 times. Setting both to 1 mends that, but the gain is small, since
only the profiles are cached and the compiler still has all its work to do.

| Cores | No profiles | Profiles | Profiles, factors of 1 |
|---|---|---|---|
| `release-day-short.toml` at x0.35: the mean of the first minute | 1.67 | 1.60 | 1.60 |
| The 20 s after it | 1.51 | 1.61 | 1.49 |
| `zone-squeeze-short.toml` at x1: the first minute, with a profiler in the first server | 1.47 | | 1.30, 1.32 |
| From 70 to 100 s | 1.32 | | 1.38, 1.31 |
| The same at x0.5 | 0.85 | | 0.88, 0.88 |

So it stayed off then. No job was refused in the cold start of `zone-squeeze-short.toml` at x1. `release-day.toml` at x1 does not fit on those cores, so whether its cold start refuses jobs was not measured there.

| The collector, at x1, before saves became cheap | Its cores | Pauses in 40 s | Median, ms | Longest |
|---|---|---|---|---|
| **G1, a young generation of up to 512 MiB** | 0.109 | 53 | 27 | 84 |
| G1 with 1,500 MiB | 0.047 | 9 | 62 | 111 |
| Parallel, with 512 MiB | 0.099 | 34 | 44 | 522 |

A larger young generation saves CPU, but one pause would use most of a submission's 100 ms. `GCTimeRatio=4`, to keep the heap small, changed nothing. Making less garbage did more: pauses are now 19 to 21 ms, every 1.5 s.

## A restart under the full load

One server was dead at x1, and another was killed and started at once, on those same ten cores. It listened after 2.5 s, of which the log took 0.2. Every partition had a leader after 6.6 s. But a count of
all jobs, with a limit of a second, was first answered after **17.5 s**, and 46,000 submissions were refused. Of the new process's first 36 s of CPU the compilers took 13, applying 5.2 and opening the images 2.2.
`ReplayBudget` was then halved, which cheap saves allow.

### Warm servers lead

The same on three servers of 2 cores, under `release-day-short.toml` at x0.5, one run each. The new process had won 7 of 13 elections, since it had the longer logs of what it led. It could answer for none until it had replayed them,
and its replicas' loop got 18% of its CPU: the compilers took 36%, and connections, many of them workers that the others sent it, 25%. But a majority needs only its log.

Now a server that has not caught up hands what it wins to a warm one, and is sent no workers. Its partitions return one at a time, over twice the time that it took to catch up, so an idle cluster waits no longer than before. These were not measured apart.

| | Before | After |
|---|---|---|
| With one server dead: submissions are accepted at their full rate after | 18 s | 7 to 8 s |
| Their p99 is first under 1 s after | 29 s | 9 s, and stays there from 12 s |
| Refused | 28,871 | 9,231 |
| With both others up: it catches up in | 19 s | 13 s |
| Seconds with a p99 over 100 ms as partitions return, and the worst | 8, 288 ms | 4, **409 ms** |

In that run three partitions returned at once. A later run had them return one at a time, training's profiles, and no tick. The full rate was back after 7 s, with 7,935 refused.
With both others up it caught up in 8 s, with one second at 200 ms meanwhile and one at 150 ms afterwards.

## Where a cold start's seconds go

Same set-up. For 15 s hardly a job was accepted, and we blamed the compilers. But with no optimising compiler the servers idled a third of the time, and accepted no more. **The rig was the limit:** 1,400 clients made up to three handshakes each with the JDK's TLS on two threads,
and each connection checked the same signature again. It then brought 15 s of load at once. With that mended the load came sooner, and *more* was refused.

| A server's first 27 s | Share of CPU |
|---|---|
| The optimising compiler, for about 5,000 methods | 31% |
| The quick compiler | 8% |
| The interpreter | 7% |
| Handshakes, of which a sixth deflated the same certificates | 8% |
| The collector | 4% |
| Zeroing new pages | under 1% |

Leaders were even from the first second. Every refusal was a submission that had waited 4 s to begin, for three reasons:

1. **Callers' handshakes went one to a turn of their loop,** and a cold loop has few turns. So callers arrived late, with their backlogs. Sixteen may now go together, for the same share of the loop's time.
2. **The window of changes narrowed to 96 for delay that other work caused.** At 300 ms that is 320 calls a second, where 830 arrive. It now keeps room for as many as it answered in the last half second.
3. **Each front had 20,000 grants in flight,** which is about a second of the replicas' time. It now has an eighth of that while entries take over 120 ms.

Single runs, each with the rows above it unless it says otherwise. Counts this small vary severalfold from run to run.

| | Jobs refused | Reads refused | Fleet full after |
|---|---|---|---|
| As it was, in four runs | 14 to 525 | 23,000 to 37,000 | 24 to 30 s |
| The rig's cheaper handshakes | 3,760 | 71,000 | 25 s |
| First forms of 2 and 3, and the optimising compiler at nice 10 | 2,064 | 58,000 | 24 s |
| First forms of 1, 2 and 3 | 426 | 41,000 | 22 s |
| Their final forms, no deflating, and bare Netty | 247 | 49,000 | 23 s |
| **Training's profiles, with factors of 1,** in two runs | **0 and 12** | 27,000 and 14,000 | 22 and 18 s |

The profiles save little CPU in all, as we had found. But they move it from the threads that serve calls to the compiler's: the callers' loop took 14 to 22% of a core, and not 20 to 31%. From 35 s on a server took no more than without them.

| Not kept | |
|---|---|
| The optimising compiler at nice 10 | Alone, 5,406 refused. In place of the profiles, 1; beside them, 12. It needs that thread's ID from `/proc` |
| Its thresholds eight times higher | In 30 s it saved 5.1 s, and the slower code cost 4.6 |
| Fewer of its loop optimisations | It took no less |
| A fixed window of 1,024 changes, up to 300 ms | It failed four tests of lasting overload |
| Slowing workers' handshakes while calls are late | Not built. A server cannot tell a new worker from one whose leases are running out. A worker could say so in its TLS hello |

`submit-flood.toml` and `connection-flood.toml` met every gate with the first forms, once each, with worst p99s of 38 and 52 ms.

With [the tick off](one-tick.md#what-it-costs-callers) too, three cold starts refused 0, 0 and 16 jobs. One of them ran all of `release-day-short.toml` at x0.5, and met every gate: the worst p99s were 67 ms for submissions and 52 for reads, where they had been 103 and 74.
The first seconds' submissions still took up to 18 s, with the rig's four cores full. On three servers of 4 cores, x1 refused 14,316 jobs before the three mends and the profiles.
There is little slack: where other work took a third or more of the servers' cores, runs without the profiles refused from 27 to 19,616.

The audit's `quarter-core-start` failed `outcomes` in three runs at load averages over 60: with the profiles, without them, and before any change from "Warm servers lead" on. The server answered 90 to 92% of its calls, but had not caught up in 120 s. It was not run on quiet cores.

## Compiling ahead

At x1 on 4 cores, new servers still refused 6,000 to 17,000 jobs. With one core for each server, the rig is no longer the limit, and the cause shows. For its first 8 s a server began about 90 submissions a second, where 417 were due,
and hardly any job had been granted. The quick compiler was still working through its queue with a sixth of the core. So first grants are not the cause, and we did not pace them further.

The rig's longest "wait" is mostly something else: all 1.2 million jobs of the release are due in the first instant, so it is the time that loading them takes.

JDK 25 caches profiles but no code, and compiles a trained method only once it runs. `-XX:+AOTCompileEagerly` has it do so as soon as the method's classes are ready. Training also made too few handshakes for them to count,
so it now has 500 machines and 300 callers.

Each row is one pair of clusters **side by side**: the first 28 s of `release-day-short.toml` at x0.2, on servers of one core.

| The change by itself | Jobs refused without; with | Submit p99, s |
|---|---|---|
| **Compiling ahead** | 7,587; **199** | 18.2; 6.2 |
| More handshakes in training, with a slower trickle of repeats | 442; 199 | 7.1; 6.0 |
| 32 handshakes at once, and no rests for the first 3,000. Not kept | 8,751; 9,764 | 19.9; 16.7 |

Runs in turn, at x0.25, were too noisy to judge by: 9,945 were refused as it was, 5,709 with a window of 768, 16,380 with a slow beat from the start, and 4,610 with no optimising compiler. Compiling ahead gave 1,607 and then 11,805.
With the wide window, entries took 1.3 s and a third fewer jobs were accepted.

It costs about 1.7 s of CPU, and a server of one core serves 0.5 s later. It gains by the few idle seconds before the load; in two pairs that were run for their restarts, the fleet was full only 1.5 s sooner.
A restart beside a dead server has no such seconds. With the flag it first answered 4 s later on one core, and up to 1 s later in three restarts on three shared cores. So we gave it only to servers whose data folders were new: see "Compile ahead only in a new server".

**It was then removed, since it stalls a starved server.** Two clusters shared three cores, under `corvane.toml` at scale 0.01 and speed 20, with leases of 5 s.

| In the first 40 s | Runs | Jobs accepted | Healthy leases lost in the run |
|---|---|---|---|
| bdef77ef | 5 | 70,000 | 0 |
| The new code without the flag | 3 | 66,000 to 70,000 | 0 |
| With it | 3 | **440 to 703** | **8 to 32** |
| With it, and `Tier3LoadFeedback` at 500 or more | 3 | **423 to 820** | **2 to 63** |

We infer that the load came while the quick compiler still had thousands of methods queued. The guess that this long queue only raised the thresholds was wrong, as the last row shows.
So the cold start's refusals stand. Their cause is the 2 to 4 s of CPU that the quick compiler needs, which a cache of compiled code would remove.
Servers with cores of their own and ten idle seconds can be started with `SQUALL_JAVA_OPTS='-XX:+UnlockExperimentalVMOptions -XX:+AOTCompileEagerly'`. The larger training stays, but was not measured by itself without the flag.

## Who goes first

At x1 on an idle host, three servers of 4 cores spent their first 5 s like this, in percent of a core: the optimising compiler 90, the quick one 40, callers 77,
replicas 56, workers 32 and accepting 25. The workers' loops took 90 in the next 5 s, mostly for handshakes of machines that had nothing to run yet:
only 71,000 jobs of 1.2 million were in after 7 s. Those jobs cost little, about 3% of the CPU. But each call of a thousand waited its turn like a single job.

Commit e7b32313 had switches for these. Each row is one run, and counts the single jobs that were refused.

| | Jobs refused | Longest wait | Fleet full | Reads refused |
|---|---|---|---|---|
| As it was | 10,569 | 16.2 s | 16.1 s | 98,675 |
| **Workers' handshakes and grants yield while calls are late, and large calls pass** | **816** | **13.8 s** | **15.5 s** | 72,823 |
| A window of at least 384, and large calls pass | 2,496 | 15.8 s | 16.0 s | 90,738 |
| Compiling ahead | 0 | 13.7 s | 15.3 s | 8,523 |
| One optimising thread, a heap of 2 GiB from the start, and earlier promotion | 51 | 16.1 s | 16.1 s | 73,859 |

The second row was built. A worker with no lease says so in its TLS hello, and only such workers yield, to late submissions and to holders of leases. Eight large calls a loop may pass.
Grants do not yield: under a lasting overload that would leave slots idle.

Compiling ahead is best again, and stays off. Its stall on a starved server is unexplained, and it would cost every new server 25 s of CPU, on a laptop too.
The wider window had failed the tests of lasting overload before. The last row's three options were not timed apart, and were not taken.

The form that was built differs from that row, and has not been timed by itself.

## Why compiling ahead stalls a starved server

We profiled three servers that shared one core, with `AOTCompileEagerly`. The quick compiler's thread spent **85% of its time choosing its next method,** and compiled about 22 a second.
HotSpot scans its whole queue for each choice, and the flag puts thousands of methods there at once. So the work grows with the square of the queue, and each scan finds its caches cold on a core that others share.
Without the flag, on four cores, choosing took at most an eighth of that thread.

No flag bounds the queue, and a server cannot know at its start whether its cores will be its own. So the flag stays off. On a third of a core each, servers without it accepted hardly any jobs in 40 s either.

| Looked at, and not changed | |
|---|---|
| Compiling with no uncommon traps | 4,785 compilations by the optimising compiler against 5,130, side by side, for no less CPU. Only a seventh of its work is recompiling |
| A longer training | Of about 4,500 methods that become hot, 2,400 already skip the slow, profiling form. The optimising compiler's work, which is three quarters of all compiling, would be the same |

## Large calls took many turns to arrive

A loop read one TLS record of each socket in a turn, so that no connection's calls could fill it. But a cold loop has few turns, and a call of a thousand jobs is several records long.
The rest of a message that has been given room begins no further call, so it is now read at once, up to 256 KiB in a turn (`SocketReads`).

Such a call has 234 KB. We could not time that change on our crowded host, where the rig's own cold start left the server half idle for 8 s.
With it, [the fixed heap](short-pauses.md) and cheaper reads, an idle machine gave this for x1 on three servers of 4 cores. Each row is one run.

| | Jobs refused | Longest wait, s | Fleet full, s | Cores that the host took |
|---|---|---|---|---|
| As built | 572 | 14.3 | 18.4 | 1.0 |
| Again | 2,966 | 13.3 | 16.8 | 0 |
| One optimising thread | 5 | 15.2 | 19.4 | 1.3 |
| Compiling ahead | 0 | 14.8 | 18.1 | 3.8 |
| Higher thresholds for the optimising compiler, and less inlining by the quick one | 8,581 | 16.1 | 18.6 | 0.1 |
| The rig's callers in eight processes | 343 | 15.7 | 18.6 | 1.6 |

So no flag was changed, and **the wait still misses its 12 s.** Servers were busy from the second second on. They accepted 228,000 jobs in the first 7 s, and a million in the next 7.

Timing the large calls inside a server showed one more wait. Only eight of a loop's may pass the queue, and a ninth joined the single jobs, where it was late at once. It then held up its sender for up to 4 s, and its thousand jobs could be refused.
Up to 24 now wait for one of the eight places instead. That is not in the table.

Later runs on idle machines are in [past runs](past-runs/capacity-before-0.6.0.md#against-050), for x1, and in [where the time goes](past-runs/where-the-time-went.md#each-change-by-itself), for x1.5.

## Later optimising, and more quick compilers

[A trace of restarts](restart-on-crowded-cores.md) changed the compilers' flags and the training. These are cold starts of `release-day.toml` at x1.5, on three servers of 4 cores. Each group had an idle VM of its own, and each row is one run.
The bulk is the release's 1.8 million jobs, and the time until all are accepted is the rig's longest submission.

| Group | | Slots full, s | Bulk accepted, s | Jobs refused |
|---|---|---|---|---|
| 1 | beb0b5d5, the VM's first run | 26 | 20.6 | 16,260 |
| 1 | Optimising after 32,768 calls | 20 | 16.3 | 1,650 |
| 1 | That, with the optimising compiler at nice 10 | 22 | 16.2 | 177 |
| 1 | That, with compiling ahead in place of the niceness | 22 | 17.9 | 1,649 |
| 1 | No optimising compiler | Never | Over 32 | 62,471 |
| 2 | 8876b719 | 20 | 16.7 | 3,381 |
| 2 | **The flags and training that were kept,** beside other changes to the steady paths | 20 | 15.7 | 332 |
| 2 | That, optimising after 131,072 calls | 20 | 16.0 | 722 |
| 2 | That, with the optimising compiler at nice 15 and not 6 | 18 | 15.1 | 134 |

So **fewer jobs may be refused, but the times hardly moved,** and miss their 15 and 10 s. Group 1's larger gain is probably the handicap of a VM's first run. Nice 15 is within the noise, and was not taken:
a server that is saturated for want of optimised code would then be slow to get it.

What stands in the way:

- **Servers use 3.8 of their 4 cores from the second 2 until the slots are full.** At x2, a server's first 22 s of load took 85 s of CPU: 24 to compile, about 7 for 27,000 handshakes, and only about 1 to read and check the bulk.
  The rest is the day's usual calls and two million grants, in code that is not yet optimised. Without the optimising compiler the load cannot be carried, so its work can only be put in order.
- **The bulk is bound by round trips.** Its senders keep 48 calls of 1,000 jobs in flight. For the first 10 s they get 55,000 jobs a second in, whatever the servers' flags, so a call takes nearly a second. Then they get 200,000.
- **Until the second 12, over half of such a call passes outside the server's handling of it.** We timed its stages in one more run, which was full after 18 s, had the bulk in after 16, and refused 2,605 jobs.

| A call of 1,000 jobs, mean ms | 0 to 4 s | 4 to 8 | 8 to 12 | 12 to 16 |
|---|---|---|---|---|
| As the rig saw it | 758 | 1,101 | 536 | 198 |
| In the server, from its first bytes to its answer | 142 | 475 | 263 | 174 |
| Of that, being read; waiting to begin | 34; 8 | 137; 73 | 60; 23 | 3; 1 |
| Of that, from the front to its partition and back | 71 | 214 | 157 | 161 |

The rest was in the rig's network threads, which also make its callers' handshakes, or in sockets and the line for handshakes. We did not tell those apart. From 4 to 12 s servers also answered a quarter more such calls than the rig saw end, which we take for copies of slow ones.

Letting grants yield to the bulk might shorten the longest submission, but fills no slot sooner. It was not built.
