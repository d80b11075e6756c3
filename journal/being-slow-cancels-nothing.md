# Being slow cancels nothing

## The problem

Large runs lost healthy leases, and nobody could say why. A model that tested the limits then repeated it on seven cores: `release-day-short.toml` at 0.25, so 10,000 machines with TLS
and 250,000 leases, on three servers of one core. STOP and CONT gave each server a part of every 0.1 s. No server died.

Its traces showed one mistake in several places: **a timeout that is right for a dead server started the work again on a slow one.**

1. A front gave an entry up after 3 s. The entry stayed in the log, its place was free again, and its renewals went in a second time.
2. A worker hung up after 4 s of silence or three "busy" answers, and gave each new try 4 s.
3. The kernel's queue of connections grew past 4 s. From then on, servers accepted only connections whose workers had gone.
4. So the line for handshakes was empty, and that was the one sign that gave leases a grace.

Promise 5 had ten allowances, and nothing added them up. The first two alone made 60 s.

## What was built

| Where | The rule | It replaced |
|---|---|---|
| `PartitionBatcher`, `Route` | An entry keeps its place. After 3 s the leader is asked each second whether it still has it, on the stream that the entry took, so a lost one is found as soon as before | The timeout as an entry's end |
| The same | Renewals that find no place for a second go in an entry of their own. Results wait up to 15 s for a place | Dropping both after 4 s |
| `Scouts` | A worker keeps its stream, and opens others that only renew. It moves when one gets an answer other than "busy" first | Hanging up on silence and on "busy" |
| `Answers` | A worker whose reports wait is told so, at most once in 10 s | Nothing: it took them for silence |
| `ReadingMark` | Silence counts only up to what the server has read | The sweep's own clock |
| `Connections` | A worker's time to show its token begins with its handshake | Evicting those in line after 3 s |
| `LeaseBudget` | A renewal counts from its date. The grace is what slow commits, a mass expiry and an election leave of 18 s | The 20 s for held renewals, the fixed grace of 10 s, and the time dropped beyond 10 s in flight |
| `AcceptQueue`, `ReadingMark` | The kernel's queue and unread sockets also start a grace | The line for handshakes alone |

## Results

Other work shared the machine, so times are rough. "Before" is the code just ahead of this change, in one run each.

| Trigger | Before | Now |
|---|---|---|
| A third of the processor time that the load takes, for 60 s | 180,260 healthy leases lost; 2 workers left connected | All stay connected. Three runs lost 0, **3,093** and **325**. Requeues took up to 51 s |
| Half, for 110 s | At f2ec0117, orphans were queued again after 64 to 95 s | 34 and 43 s at most, in two runs |
| Half for 100 s, and then 1.3 times | 3 jobs a second of 1,250 a minute later; 37,713 leases lost | It catches up within 20 to 30 s; none lost, in two runs |
| A third for 120 s, with 5,000 machines | Not run | None lost; 45 s at most |
| A sixth for 60 s | Not run | **107** lost; requeues of up to **66 s** by a rig that fell behind |
| A nearly full server pauses for 3 s | 200 workers cut off | None |

The changes were not measured apart.

On a quiet machine of 32 cores, f2ec0117 and this change ran `release-day-short.toml` at 1.5 in turn, cut to 150 s. It loses a zone and then a leader.

| Three runs each | f2ec0117 | Now |
|---|---|---|
| Failover, ms | 584; 446; 515 | 526; 452; 458 |
| A submission's p99 in the worst window, ms | 126; 54; 46 | 46; 40; 43 |
| Longest requeue, s | 33; 33; 35 | 35; 33; 35 |
| Healthy leases lost | 0 | 0 |
| A checkpoint's p99, s | 6.4; 6.4; 6.2 | **6.7; 6.6; 6.5** |
| The longest checkpoint, s | 9.6; 9.4; 9.5 | **12.8; 12.9; 12.8** |
| The busiest server's CPU, s | 425; 386; 377 | 373; 384; 374 |

In so short a run both miss the gates for checkpoints and goodput, and no others but for the first run of f2ec0117, whose host was busy. The whole `release-day.toml` was not run.
The checkpoints were not traced. A scout's commit would explain the 0.3 s, and the longer patience with a slow server the 3.4 s.

`bench/overload.py` ran once for each. At capacity, a checkpoint's p99 went from 5.8 to **6.3 s**, which misses its gate. At 2.5 times that it went from 13.6 to 6.7 s, and unanswered reads from 10,253 to 967. Neither lost a lease.

## Options

| Option | Why not |
|---|---|
| Only wait longer: 20 s for an entry, 12 s for a server | It kept every lease in three runs of three, which confirmed the cause. But each failover would take 12 s, and a lost message would hold a place for 20 s |
| Every lease ends 40 s after its date, with no grace | The simplest rule. With a mass expiry of 7.5 s it misses the gate of 45 s in every loss of a zone |
| Each server's pulse says how far it has read, and any server's doubt holds all leases | One starved server would delay every requeue. Workers try all servers, so the leader's own is a fair witness |
| A second deadline in each lease | It changes the saved image. One grace for the partition does as well if no lease starts over 8 s after a sign of life. Only a single call's pull does, so its leases get no grace until they are renewed |
| A grace whenever commits are slow | A requeue storm slows commits, so it would hold itself up. And what a slow commit takes cannot also be given as grace |
| Age a renewal at its partition, by the sender's wall clock | One wrong clock would void all renewals. The front ages it, on a steady clock |
| Let the loops that admit work rest while applying is behind | Not built. With entries bounded, recovery was already quick |

## Wrong guesses

- **We let a worker move only for a confirmation.** That [kept it at a server that was cut off](bugs/scouts-linger-at-a-cut-off-server.md).
- **We meant renewals to wait in the front for a place.** Ticks do not wait, so they would have passed renewals in the log. Hence the entries out of turn.
- **We left a worker's offer open while its server was silent.** After a long cut, that server granted jobs just as a scout won, and they waited 30 s for nobody (`CrowdsTest`). The offer now closes.
- **We gave each simulated task a cost, and expected the collapse.** The old code and the new held and failed alike, since pulses and ticks then fill the loop: both lose leases at 20 ms a task, and no server is ready at 40.
  What tells them apart is entries that are late while pulses are prompt. With entries of 12 s, 60 workers opened 987 streams before, and now under 120.

## Where it ends

On real processes, [at about a third](bugs/deep-starvation-loses-leases.md) of the processor time that the load takes.
A renewal goes into the log in order with the ticks, so late applying alone costs no lease. What costs one is time before the log: in the sockets, the front and the replicas' loops.
That may take the lease less the period of renewals, which is 20 s, plus the grace. Promise 5 holds while an expiry is applied within 22 s of its tick, and the grace shrinks to nothing by the time that commits take 9 s.

The budget does not see two things. One is the time that an entry spends between a front and its leader, beyond 3 s. The other is a second election within one lease, since a leader knows only its own.

## What it costs

- While workers are kept waiting, a vanished machine's job may return after 48 s, where it was 40.
- A drain counts a silent machine as unaccounted for during 60 s, where it was 35.
- A worker may hold five sockets. While a scout is open, the fleet's figures count its machine twice.
- Leaving a silent server takes one more commit before the results go. Leaving one that was known to be slow takes 7.5 s of silence, and not 4.
- While workers renew only every 10 s, each is offered no job for 2 s of those.
- A renewal that was held for over 5 s is worth less than a whole lease, even if the servers were out meanwhile.
