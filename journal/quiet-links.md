# Beats that follow the load, and fewer checks

## The problem

Nine servers took 4.5 cores on one host, and 8.2 on another, for 400 machines that ended 670 jobs a second. They sent each other 30,000 messages a second:
2,100 entries, and 4,460 questions for hints, each with a majority's check. The beat followed only the number of workers at a server, and was 1 ms.
At x1 it was 10 ms, which was 5 ms of a submission's 13.

## The design

| Change | Why it is safe, or cheap |
|---|---|
| Reports and grants wait up to 50 ms where many slots run long jobs | The wait is at most a two-hundredth of the mean job. A quiet link, and a grant from a short line, do not wait |
| A question for hints has no majority check | The board only steers. Whatever must see all that was answered still asks with one |
| A leader holds a change of mere counts until a round time, 100 or 200 ms apart | A change to a short lane, or to permits, is news and leaves at once |
| All partitions tick at the same round times | Ticks are still never more than 200 ms apart |
| Callers' beat is 5 ms at a crowded server, and 10 ms while entries take 10 ms | The time of an entry shows a shortage of processor, disk or network alike |
| On the beat of 5 ms a leader waits 1 ms for the rest of a wave, and the reads' check rides on its entry | The check is begun before the entry leaves. After 4 ms it is also sent by itself, to pass a slow disk |

## What they gain

Nine servers with TLS, 18 partitions and 400 machines, on an idle host, one run each:

| | Before | After |
|---|---|---|
| Cores, without the compilers | 8.21 | **3.29** |
| Shares of 4:2:1 | 0.553, 0.277, 0.139 | The same |
| An urgent job's wait, median and longest | 9 and 33 ms | 7 and 29 ms |
| A lone batch's wait, the same | 0.77 and 1.54 s | 0.84 and 1.53 s |
| Goodput | 99.95% | **99.73%** |

So jobs of 15 s pay a fifth of a percent. Of what is left, the peers' sockets take 1.12 cores and the replicas 1.05.
That run still sent counts every 100 ms. With over twelve partitions they now come every 200, which was not timed.

The parts were counted by themselves only with nine fronts on simulated time, under a like fleet whose jobs end in bunches:

| | Entries a second | Questions a second | Slots busy |
|---|---|---|---|
| Without the fleet's beat, and so without held counts | 706 | 3,060 | 99.98% |
| With the beat | 358 | 1,677 | 99.90% |
| And counts held for 100 ms | 353 | 1,384 | 99.88% |

A question with no check takes two messages, where it took six. The ticks' gain was not measured.

## Waves near the limit

At first a leader waited for its wave on the beat of 10 ms too. `release-day-short.toml` at x1.5, on an idle host, one run each:

| | A server's CPU: three live; two | Median submission | Its worst window's p99 | Median read |
|---|---|---|---|---|
| Before all these changes | 301%; 331% | 18 ms | 83 ms | 12 ms |
| With them | 290%; 306% | **22 ms** | **129 ms** | 15 ms |

So they saved 4 to 8% of the CPU, and callers waited longer. Three later runs on a slower host, with other changes in them too, were worse than one without.
We infer that a loop which gives up its core for a millisecond waits much longer to get it back, as [the tick](one-tick.md) had shown before.
A leader now waits only while entries are quick.

## What grows with the cluster

With all of that, the nine servers still sent 4,570 packets a second in the simulation. Probes and their echoes were 1,440, questions for hints and their answers 1,500, entries and their acknowledgements 1,700, pulses 730 and
censuses 420; some share a packet. Real connections add 720 heartbeats. The profile was flat, and each server's threads woke 3,500 times a second.

| Change | What it saves each second, on nine servers | How that is known |
|---|---|---|
| Sound links are probed in turns, and all ten times a second once any probe is late | 1,080 packets | Counted in the simulation |
| No heartbeat follows a message, and all connections tick together | 360 packets, and most of 720 timers | Arithmetic |
| Replicas check on their leaders in their loop's tick, with no timer each | 590 timers. On three servers with 36 partitions, 1,100 | Arithmetic |
| The census of speeds is rarer with more servers | 180 packets | Arithmetic |
| The planner looks for room only for a move that helps | 6% of the CPU of the directory's leader | A profile, with the quick compiler alone |
| Checks of state cost the same for any number of partitions | A third of 2.6% of the CPU | The same |

They were timed only together, with the load above on an idle host, one run each. That host was faster than the first table's, so compare only within this one.

| | Cores, without the compilers | Wake-ups a second, for each server | Goodput | An urgent job's wait, median and longest | A lone batch's |
|---|---|---|---|---|---|
| Before | 2.13 | 3,669 | 99.745% | 8 and 26 ms | 0.75 and 1.43 s |
| **With these** | **2.00** | 3,165 | 99.741% | 7 and 52 ms | 0.75 and 1.44 s |
| And grants every 20 ms, in cd38ec32 | 2.50 | 3,920 | **99.861%** | 8 and 23 ms | 0.74 and 1.47 s |

Shares were 0.551, 0.277 and 0.140 in all three. A gain of 6% is within what like runs differ by, but the wake-ups fell by 14%.

**Goodput and CPU pull against each other,** since each beat of grants is a sync on nearly every server. These are from the simulation:

| Grants every | Appends a second | Syncs | Slots busy |
|---|---|---|---|
| 50 ms | 1,000 | 322 | 99.73% |
| 30 ms | 1,394 | 704 | 99.81% |
| 30 ms, from one partition at a time | 1,042 | 492 | 99.80% |
| 20 ms | 1,774 | 983 | 99.87% |
| 20 ms, from one partition at a time | 1,265 | 767 | 99.85% |

The last row was built, and reverted. It wins twelve slots of 10,000 for half a core, which is a bargain in rent. But it takes the servers to the very limit that we had set for them. And keeping to one partition
put a small team's share 2.3% off, and left slots empty for longer beside a hung leader.

**A front's hints are bounded.** It hears each changed lane once in an answer, so fewer answers bound the work. Past 100,000 changes a second, which we put at a fifth of a core, it asks less often, down to once a second.
A new lane may then wait as long to be seen. We estimate 65,000 at 130,000 machines, so no run has reached the bound, and only a test of the rule covers it. The answers to a front's own grants still always bring hints.

**Three servers with 36 partitions** took 145% of a core each at x0.5, and 131% with 12, in one run each before these changes. That is 11% more, where it had been 23 to 38%.

## What failed, and what was not built

- **The fleet's beat alone made rare jobs wait.** A job that only one machine could run waited up to 79 ms, first for hints that the next entry would bring, and then for the beat of grants.
  So a front leaves its question as soon as it did before, and grants from short lines keep the old beat. The longest wait is now 31 ms in that test.
- **A bound on unsent leases held by luck.** Leases were counted nowhere between their grant and the task that sends them. With other timing 34 MB waited, of 33.5 allowed. It is now 28 at most.
- **Pushing hints,** in place of questions, would halve their messages again. But the questions also carry each server's positions, which is how a leader finds that it has gone back in time. Not built.
- **Followers' tails on answers.** They are 360 questions a second at x1, beside 10,000 reads, and their cost is in each result and not in the question. Not built.
- **Writing to a peer's socket from the replica's loop** would save one wake-up a message: about 0.02 core at x1, by arithmetic. Not built.
- **Hints on pulses.** Where a front has no commands for a partition, no answer exists for hints to ride on, so they would have to go with the pulses. That would spare a third of this load's packets, and nothing
  under a full load. It would also make pulses heavy, by which silent servers are found. Not built.

Later runs on idle machines are in [past runs](past-runs/capacity-before-0.6.0.md#against-050), for x1, and in [where the time goes](past-runs/where-the-time-went.md#each-change-by-itself), for x1.5.
