# Why the longest requeue was over a minute

Two runs of `corvane.toml --until release` gave a longest requeue of 61.4 and 65.5 s, with a p99 of 31 s. The promise is 60. Neither
reported a violation, since the checker wanted to see an orphan still running after 60 s.

## Wrong guesses

Each was tried on the released code, with three servers on one busy machine, in one run.

| Guess | Trial | Longest requeue |
|---|---|---|
| The rig was short of CPU | The second full run had machines to itself, and kept up | 65.5 s |
| The leader's restart stops the lease clock or the polls: it lasts 60 s, which looked like a clue | Scale 0.05, 60 times the reclaims, a leader down for 60 s | 33.0 s |
| Reading a lost zone's orphans is slow, or warned reclaims upset it | The same, with a zone lost instead | 32.8 s |

Grants to a vanished machine could not explain it either. A second grant raises the epoch, and the rig takes that as the requeue.

## The cause was the end of the run

The rig stopped polling orphans when the run stopped, and then read every job back in the order of acceptance. An orphan of the last
30 s was next seen whenever that reached it. With 39 million jobs this is tens of seconds. The few hundred such orphans are too few to move the
p99, and none is seen running late.

| Trial: one loss of machines, shortly before the end | Reading back took | Longest requeue |
|---|---|---|
| 12 million jobs, 25 s before | 7 s | 32.7 s |
| 24 million jobs on slower cores, 22 s before | 62 s | 84.7 s |
| The same, with the rig mended | | 31.0 s |

The full runs' records were not kept, so this is the cause that fits them, not one that was seen in them.

Now the rig polls until every orphan has been seen to move, and only then reads back. An orphan that is not seen to move within 60 s
is a violation, whoever was slow. The rig also records what is granted to a simulated machine after it has vanished, which it used to miss.

An attempt's `ended_ms` would give the time without polling, but that is the servers' own word.

## The product could be late too

A frozen server's sockets hold renewals. When it woke, it passed them on as new, and so gave a machine that had vanished meanwhile a second lease.
With a server frozen for 27 s and a zone lost 2.5 s into that, the longest requeue was 55.5 s. The bound was two leases and an election.

| Option | |
|---|---|
| End a stream that was silent for 10 s | Misses plain calls, and new streams on a shared connection |
| Date each renewal by the lease clock that its worker last heard | Exact, and covers delays in the network too. It changes the protocol and the log, and plain calls carry no such date |
| **A server that finds it has stalled for 8 s ignores renewals for 1.25 s** | Chosen: it covers every kind of call, in one place. The same trial gives 31.7 s |

Live workers have left such a server, or repeat the renewal. It does not ignore renewals after two stalls in a row with none passed between,
since then it might never renew any. A renewal that a proxy holds back, or that a starved server reads late without stalling, is still taken as new.
