# What a large fleet's starved servers showed

Two [runs at 130,000 machines](nine-servers.md#the-second-round) left three faults untraced. Run 11 had a longest requeue of 59.995 s, and lost one machine's 25 leases in its cold start.
In run 10 calls took 12 s when a server died beside a starved one. Their records were not kept. So each cause below is one that we **reproduced on simulated time and that fits,** not one that was seen in those runs.

## The requeue of 59.995 s

**The figure was the rig's.** It counted each orphan that it saw queued within 60 s by that sight, and each later one by the servers' record. Whenever its polls ran past the minute, the longest was therefore the last page before it.
All that the run showed is that every orphan was queued within 60 s. The record is now read for any sight after 45 s, and the sooner of the two proofs counts.

**But the product could be as late.** A tick expired 250 leases for the first 7.5 s, and then 1,000. The next tick followed as soon as all were answered. Once a commit takes over 200 ms that never happens, and a partition has only its five ticks a second.
A zone of that fleet is 61,000 leases in each of 18 partitions.

| One partition, with no grace: all are queued after | Before | Paced | And allowing for commits |
|---|---|---|---|
| 60,000 leases, commits of 50 ms | 39.2 s | 37.8 s | 37.6 s |
| Commits of 300 ms | 48.1 s | 38.3 s | 37.9 s |
| Commits of 1 s | 49.4 s | 39.5 s | 37.6 s |
| Commits of 5 s | Not run | 46.8 s | 38.4 s |
| Commits of 9 s | Not run | 54.4 s | 46.0 s |
| 180,000 leases, commits of 300 ms | **69.2 s** | 35.7 s | 35.3 s |

A zone's loss also brings the grace of 10 s, as the dead servers' workers queue to get in. So run 11's true figure may well have been near 58 s.
Real processes then showed it too. Three servers of one core, far past their capacity, lost a zone of 90,000 jobs and a leader. By their own counters they requeued 2,000 to 3,500 a second, and the longest took **73 and 78 s** in two runs.

Each tick now brings its share of the slices that are left, so that they end a quarter of a lease after they began. Where commits are quick that share is under one slice, and nothing changes.
At first it waited to see leases overdue, which cost two commits more. It now counts those that the ticks in flight will make due, and takes two commits off the time that it has.

| Option | Why not |
|---|---|
| Larger slices | They hold up a starved loop for longer, and replicas must agree on their size, so the log's format would change |
| Drain the backlog at a rate in proportion to it | It begins at twice today's rate on healthy servers too, where a requeue storm already lifts the p99 |
| No gentle part after a grace | It saves 5 s, but the time would still grow with the number of leases |

The model charges no CPU. A leader that cannot apply its partition's expiries in 7.5 s is still late.

That trial on real processes was repeated twice at 5106163e. The host was quieter, the rig's method had changed, and the rig itself fell behind in every run, so the rows are not like for like.

| | By the servers' counter, requeued within 50 s; 60 s | The rig's median; longest | Healthy leases lost |
|---|---|---|---|
| Before, two runs | 39 to 45%; 68 to 83% | 61 and 58 s; **73 and 78 s** | 0 |
| After, with the rig on seven cores | 94%; 99.9% | 39 s; 59.5 s | 0 |
| After, with the rig on four | 97%; 99.5% | 58 s; **81 s**, with no verdict, as its polls failed | **158** |

The shares are of what the counter gained in 75 s, which includes other machines' losses. In the second row the rig's timers ran 24 s late at p99, and in every run, before and after, the servers lost two thirds of their workers' streams from 35 s on. We did not trace that.
So we put the last row down to the rig, but **did not show that.**

## The 25 leases

An overloaded server has its workers renew only every 10 s. A silent server then costs 4 s, and the backoff before the next up to 2 s. In run 11 up to four servers of nine were slow at once.
A worker that meets all four in a row needs 26 s and three backoffs, of a lease of 30. That takes bad luck three times over, which fits one machine of 130,000.

A worker whose leases have gone unconfirmed for a third of their length now goes from a silent server to the next at once. It has just waited 4 s, so the backoff spread nothing. After a refusal it still backs off.

| The real worker, renewing every 10 s; servers of nine that fall silent for 31 s | Machines of 10,000 that lost their leases: before | Now |
|---|---|---|
| Three | 0 | 0 |
| Four | 25 | 0 |
| Five | 240 | 0 |

Five leave no margin. The price is up to a quarter more handshakes from workers in that state.

| Guess or option | Outcome |
|---|---|
| Workers linger at servers that answer but cannot renew | Not reproduced. With three of nine servers' replica loops waiting up to 30 s, or four fronts up to 6 s, no lease was lost |
| The grace goes only by the line of handshakes at the leader's server, and leaders avoid the starved ones | True, and left. A worker gets in where there is no line. A grace from any server's line would add 10 s to requeues whenever one server is starved |
| Less patience, or overlapping tries, once leases are in danger | Not built. A stalled partition would have the whole fleet make handshakes several times as fast |

## A dead replica beside a starved one

We let each wake-up of one server of five wait up to a given time, and froze another. The longest gap in any partition's commits was 0.6 s at 30 ms, 1.4 s at 100, 3.2 s at 300 and 11.4 s at 1,000, in 12 seeds each.
That is about eleven waits, and most are needed: two votes and a commit each cross that server's loops and its disk. **No election was repeated,** and the shorter limit on silence played no part. Three things were Squall's own (`StarvedSurvivorTest`):

| Fault | Seen | Now |
|---|---|---|
| The first heir was chosen by the group's number alone | A stuttering server won, and had to hand over | It is a well voter, and one that stutters waits 0.6 s |
| An unfit server left the election to the others for 3 s, even if its log was the longer and so none could win. Under load the survivors' logs often differ. We infer that this is how run 10's slow server won | No commit for 3.3 s, with waits of 100 ms | It stands as soon as it has refused a candidate that needs its vote. Under 2 s |
| A starved server has few ticks, so its pulses said for seconds that it still reached the dead one. Each well server took that for a cut in its own links, became unfit, and offered its partitions to the others | 5 and 7 changes of leader where 3 were due | Each pulse counts once toward the 2 s of a cut. A witness has only 20 in which it can be wrong |

| The starved replica has the longer log, and waits up to | Longest gap in five seeds: before | Now |
|---|---|---|
| 100 ms | 3.0 to 3.3 s | 1.0 to 1.7 s |
| 300 ms | 4.6 to 6.4 s | 2.3 to 4.0 s |
| 1 s | 11.3 to 13.7 s | **8.1 to 14.7 s** |

The three changes were not timed apart. The last row gains nothing: its time goes to two elections and a commit, each step of which waits for that server.
So such a partition stays only as quick as the starved replica, which must also catch up first if it has fallen behind. Only a third copy ends that.
