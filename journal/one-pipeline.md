# One pipeline for a call

## The problem

A single submission cost three servers 382 µs and a read 140, against floors of 130 and 35. The profile was flat. But counting
each thread's wake-ups beside its CPU showed a pattern: a submission cost about 300 µs, and 35 more for each wake-up. A call
passed from a callers' loop to the front's loop, to a replica's loop, usually to another server, and back the same way.

## What each step gained

Three servers of 2 cores with TLS and 1,500 machines took 5,000 submissions or 10,000 reads a second from 60 Java clients. The
steps were switches that took turns of 3 s within one run, on a host that others kept busy. Figures are µs on all servers, less idle use, for two rounds.

| With a beat of 10 ms | Submission | Its wake-ups | Read | Its wake-ups |
|---|---|---|---|---|
| Through the front's loop | 426; 466 | 4.3; 3.6 | 162; 134 | 1.3; 1.8 |
| Shipped from the callers' loop | 370; 420 | 3.8; 3.6 | 122; 104 | 0.8; 1.0 |
| *Another run:* through the front's loop | 498; 423 | 4.1; 5.2 | 146; 137 | 1.9; 1.8 |
| From the callers' loop, which sleeps until the beat | 383; 352 | 3.4; 3.2 | 107; 93 | 0.5; 0.4 |
| And clients go to the leaders | 323; 327 | 2.2; 2.3 | 89; 86 | 0.4; 0.4 |
| *A third run, with a cheaper store:* all of those | 333; 260 | 1.8; 2.0 | | |
| And a beat's shipments wake a replica once | 299; 247 | 1.7; 1.8 | | |
| And the log gathers a wave for up to 1 ms | 245; 233 | 1.6; 1.7 | | |

The first step spares the front about 50 µs of a submission. Sleeping saves 5 to 70 µs in the same run (363 and 352 against 370 and 420), and
two thirds of the callers' loop's wake-ups. The log's and the peers' work falls with each wave of messages that is no longer sent.

On an idle machine, `bench/capacity.py calls` gave this, in one run of each, with the beat of 10 ms:

| µs on all servers | Submission: Java | gRPC | JSON | Read: Java | gRPC | JSON | A followed result |
|---|---|---|---|---|---|---|---|
| 18279c1f | 381 | 447 | 523 | 134 | 149 | 167 | 35 |
| 116cacb6 | 235 | 370 | 384 | 82 | 107 | 118 | **46** |

That is 38% less, and **misses the aim of half.** The gRPC and JSON callers of that benchmark do not go to leaders, so they show
what callers behind a balancer get. A followed result became dearer. We did not trace that; perhaps followers now pay for wake-ups of the front that submissions used to cause.

## The design

| Option | |
|---|---|
| One buffer for each partition, which all loops fill under a lock | Not built. The replica's loop would ship it, and that loop is the busiest |
| **Each callers' loop has its own `Partitions`** | Built. It needs no lock and no second copy of the rules for retries and windows, and the simulation runs it. The leader joins the loops' shipments in one entry |
| Admission on every loop | Not built. A loop takes a single job only while nothing is short and its own line is nearly empty. All else goes to the front, which alone refuses, and which counts every queue's submissions |
| Any replica answers reads | Not built. It needs no change in clients, but every server would have to cache every partition's jobs |
| Clients draw keys that lead to their own server | Not built. It does nothing for a user's own keys, and would load partitions unevenly |

A client routes only among the URLs that it was given, so it never passes an operator's balancer. It dials a leader only once 16 calls
have wanted it within 40 s, since a handshake costs about as much as that many calls save.

[An earlier design](one-tick.md) let loops rest, and lost: each rest added its length to a call. Now a loop sleeps only until the beat that its
calls would wait for anyway, and answers still wake it. Workers' loops do the same for the fleet's beat. Under `release-day.toml`'s mix at x0.25,
in turns of 5 s, they took 0.37 to 0.40 core on all servers against 0.47 to 0.49, with half the wake-ups.

## The beat is the price

A third of what is left is paid for each beat, and not for each call: a sync, and an append and an acknowledgement to each follower, with their wake-ups.
In one run, on servers with the threads of four cores:

| Beat | Submission, µs | Its median, ms | Read, µs | Its median, ms |
|---|---|---|---|---|
| 10 ms | 301 | 10.4 | 80 | 8.2 |
| 5 ms | 346 | 6.4 | 116 | 4.9 |

So the aims of half the cost and a median of 6 ms exclude each other. Load sets the beat: a server with time to spare takes the quick one, and so
**the benchmark of calls now shows the dearer figures.**

Leaders later came to hold a wave's calls for up to 1 ms themselves. Beside that, the log's own wait saves 15% of the wake-ups and under 2% of the CPU, and costs 0.5 ms. We kept it.

## In the main job

The gain is far smaller there. Two servers of 2 cores, 70 to 78% busy, took `release-day.toml`'s mix at x0.35, while each switch was off for 5 s in turn. Figures are cores on both servers, for each turn.

| Threads | All on | One off | |
|---|---|---|---|
| Workers' loops | 0.50; 0.53; 0.55; 0.44 | 0.55; 0.67; 0.65; 0.51 | They do not sleep |
| Callers' loops | 0.58; 0.52; 0.60; 0.59 | 0.61; 0.62; 0.67 | They do not sleep |
| Peers | 0.20; 0.16; 0.21; 0.21 | 0.17; 0.23; 0.24 | Clients do not go to leaders |

The servers took 2.7 to 3.1 cores in all, and no switch changed the latency by more than the host did. At x1.5 on a slow host, past the knee, the callers' loops and
the front together took 102% of a core after the change and 105% before it, though they answered 320,000 more reads. That build also had a cheaper store. Its median submission
took 25 ms against 176, and **its cold start took 8 s longer** to fill the fleet. Those are single runs.

## Past capacity

One run each, on three servers of one core, before and after. No healthy lease was lost, and every promise held.

| | Before | After |
|---|---|---|
| `release-day-short` at x0.4: jobs accepted; refused | 820,063; 145,583 | **805,867**; 145,115 |
| Reads answered; failed | 16,551; 34,810 | 40,404; 465 |
| `submit-flood` at x0.5: the flood's jobs accepted; others' worst p99 | 58,582; 162 ms | 167,333; 68 ms |
| `read-flood` at x0.5: reads refused; submissions' worst p99 | 21,658; 165 ms | **36,676**; 113 ms |

The floods' later build also has a cheaper store and quieter links. So a server that is saturated by the whole mix gains little, since busy loops batch by themselves.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| Reading the sockets 1 ms before the beat, so that all servers ship at one instant | 244 and 262 µs against 233 and 245. It adds a wake-up |
| Slices of 0.1 ms for the log's and the peers' threads (`sched_setattr`), so that they need not wait for a core | A quarter more wake-ups, 6% more CPU, and no quicker answers |
| `SCHED_BATCH` for all loops | A quarter fewer wake-ups and 1 to 10% less CPU, but answers were up to 1 ms slower. Not taken |
| Huge pages for `malloc`, on one server of three | 1.07 cores against 1.07 and 1.09 |
| Putting the timers of workers' answers on the beat | Nothing that stood out |

These were switches or settings of a running process, so no commit holds them.

- We expected the front's hand-offs to be a large part of the main job. At x1 they were about 2% of the CPU. Sockets and TLS are 25%, and a third of each write is the wake-up of the rig's thread.
- The first version rested only after several *departures*, and all of a beat's reads were one. Reads gained nothing until that was seen in the count of wake-ups.
- It skipped the refusal of `after_each` on a single job, which the front had made. The jobs' tests found that once they called from a callers' loop.
- It replaced a pull's handler for a caller who hangs up, so such a pull could get a job. The conformance tests found that.

## What is left

A submission takes about 105 µs on its callers' loop: half for the socket and TLS, a quarter for checking the job, and the rest for admission and shipping. No part is over 5% of the whole.
The one hand-off left is between the replicas' loops and the peers' thread. We estimate a tenth of a call for it. Removing it needs a connection for each pair of loops, since pulses must never wait behind a replica.
