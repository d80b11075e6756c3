# Fewer exchanges with each machine

## The problem

A machine's message and its answer, an *exchange*, cost a server about 110 µs on a crowded host: 90 on a workers' loop and 20 on the front. What the message holds hardly matters.
The profile was of one server with 28,000 machines and no callers. On its workers' loops a third was the kernel's sockets, a sixth TLS, a seventh parsing, and the rest Netty's and our own handling. No method had over 2%.
The same steps take 25 µs in a small program, so most of that time is cache misses: a machine's objects are cold whenever it speaks, and again when it is answered.

So the number of exchanges is the largest lever. Each machine renewed every 5 s on a fixed phase, with its saves, and sent each result in a message of its own.

## The design

The gate on checkpoints is the floor. If a save may wait 5 s, and 25 jobs make one every 1.2 s, a machine must speak every 6.2 s on average.

| Change | |
|---|---|
| A renewal rides on any message once half a period has passed. It needs a message of its own only after 6 to 7 s | By arithmetic, 20% fewer exchanges where a machine ends a job every 30 s, and 25% at one every 10 s |
| That gap is random | A wave of results would otherwise return as a wave of renewals for ever. This is why the phase had been fixed |
| An offer still lapses 8 s after the last renewal. A machine counts as late after 9 | The 60 s of promise 5 stay as they were |
| An answer that gives no job waits up to 400 ms for the machine's other answers, not 75 | When partitions were slow, each one's answer left in a message of its own |

The server allows this with `renew_within_ms`, only from 2,500 workers on, and not while it is overloaded, when renewals are 10 s apart anyway. Workers of 0.5.0 keep their phase.

**The price:** in a large fleet a cancel or an order reaches its job within 7 s, not 5. The median save waits a little longer.

## What it gained

One server, 24,000 machines and no callers, one run each. The host's speed changed between them, so the replicas' loop is the yardstick.

| | Before | Renewals ride |
|---|---|---|
| TCP segments a second | 23,100 | 19,600 |
| Workers' loops over the replicas' loop | 2.97 | 2.54 |
| The front's walks over its sessions, in % of a core, which went from three a second to one | 2.5 | 0.5 |

## The margin of the gate

At first a save could wait the whole 5 s, as before. But on a fixed phase hardly any save did, and now a fifth of them do: the one that begins each wait. At x1.5 the median went from 2.3 to 2.9 s and the 90th percentile from 4.5 to 5.05 s,
so a slow spell of one second put far more saves over the gate of 6 s. We had counted only the longest wait.

A worker whose renewals ride now holds a save for 4.4 s. By arithmetic that leaves 15 to 20% fewer exchanges, not 20 to 25%. The table above is of the first form.

The margin is still thin. Short runs on an idle machine then had a p99 of 6,015 ms at x2.5 of `zone-squeeze-short.toml`, and 6,051 ms at x2 of `release-day-short.toml`: both just **miss the gate.**
A dead server's workers wait 4 s before they move, which makes most of their saves late, and that weighs four or five times as much in a short run as in a whole one.
The length of the run does decide it. At x1.5, the p99 was 6.7 to 6.9 s in six runs that counted only 75 s around the fault, and 4.5 s in whole ones, while the 90th percentile of those six was 4.4 s. So we changed nothing for it.

## Censuses

Counting the fleet, and the machines that could run a failed job, walked all sessions two or three times in one task. At 24,000 machines that held up the front's loop for about 25 ms of each second, in tasks of up to 18 ms.
Submissions of several jobs pass that loop. Each census is now one walk, in slices of 2,000 (`SessionWalk`). That was not timed by itself.

## Spreading the checkpoints over the beats

All links send their checkpoints on the fleet's beat of 50 ms. At x2.5 that can put 12 MB on the disk at once, and submissions wait behind it. Commit 2644524e sends a link's checkpoints on the callers' next beat once they are 40 KiB.
One run each of `zone-squeeze-short.toml` at x2.5, on an idle machine:

| | On the fleet's beat | Spread |
|---|---|---|
| A submission's median; p99; worst window's p99, ms | 10; 58; 91 | 9; 50; 68 |
| A server's CPU% with three alive; with two | 210; 236 | 219; 251 |
| The checkpoints' p99, ms | 6,015 | 5,955 |

From that pair we guessed that it buys a shorter tail with 5% more CPU. So we put it on top of f2ec0117, and ran the two in turn, three times each. The runs were of `release-day-short.toml` at x1.5, stopped at 135 s, on a quiet host:

| | On the fleet's beat | Spread |
|---|---|---|
| A submission's median, ms | 11; 10; 12 | 11; 9; 9 |
| Its p99, ms | 44; 50; 74 | 48; 38; 39 |
| The worst window's p99, ms | 44; 43; 136 | 66; 43; 41 |
| The longest sync of one block after the warm-up, ms | 7; 6; 59 | 16; 6; 7 |
| A server's cores with three alive | 2.30; 2.12; 2.00 | 2.39; 2.44; 2.42 |
| With two | 2.63; 2.61; 2.48 | 2.71; 2.73; 2.68 |

**It stays out.** It gains 1 or 2 ms at the median, for 14% more CPU with three servers and 4% with two. The worst window follows the disk's longest sync in both forms, and is the same when the disk is quiet.
Whether spreading would have softened the slow spell of 59 ms is unknown, since none came in its runs.

## What is left, against the floor

One server with 20,400 to 24,000 machines and no callers, after the first three changes, in % of a core on the crowded host:

| | | Could go |
|---|---|---|
| The kernel: sending, receiving, sleeping and waking | 15 | None. On loopback a send also pays for the receiver's side and for waking the rig |
| The TLS engine | 6 | None, short of our own code for its records |
| Reading and checking the messages | 6 | 1.4, which inflates each output to check it |
| Netty's handlers and ours | 13 | About 5, with our own handler over the TLS engine |
| The front: handing commands over, shipping them, and answers | 10 | About 3, on the direct path |
| The front: all else | 6 | |
| The replicas | 16 | |
| The log; the collector | 4; 5 | |

**Workers' commands stay on the front's loop.** The direct path would move those 10 to the workers' loops, and save only the hand-offs in them. Offers, credit and grants need the board, so each message would still reach the front.
Each of three loops would also ship to every partition by itself, which triples the shipments. The front's loop takes 0.3 core at x2.5, so it is not the limit either.

Our own handler for TLS records would save about 3% of a server. We did not build it: it would have to repeat all of Netty's care with partial records, closing and key updates.

## Not built

| | |
|---|---|
| Renewals only every 10 s | 3% fewer again. A worker would have less time to get past two dead servers |
| Answering a message when the next one arrives, while its objects are warm | The gate would then need a message every 3 s |
