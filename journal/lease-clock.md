# A lease clock that keeps time on slow servers

## The problem

The clock moved by logged ticks, with at most a second of them in flight. That made it stand still in an outage, but it also ran at a third of its speed
where a commit took 3 s. The audit saw orphans requeued after 62 to 69 s on a starved majority, and a cluster at twice its capacity took 98 s. Promise 5 allows 60.

## What was built

The old rule took a slow commit as the sign of an outage. The leader has a better one: the pulses of its followers, which come from a loop with nothing heavy on it.
The clock now counts the time in which the leader runs and has heard a majority within 0.8 s.

[We had rejected longer ticks](starved-server.md), for fear that they would expire leases whose renewals were stuck in the same queues. But ticks and renewals share one log,
in the order of their times. However late a tick is applied, every renewal that reached the leader before it is applied first. Only the way to the leader is
unprotected, and a lease leaves 20 s for that.

| Option | Verdict |
|---|---|
| **Count time with a majority, with up to a third of a lease in flight** | Chosen. The bound is for a log that has no room, where renewals are dropped |
| Each front reports how far it has passed renewals on, and the clock follows the slowest | Not built. It changes the protocol, a dead front needs a timeout, and a front cannot see what waits in its sockets |
| Count while ticks keep being answered | Not built. A starved loop answers in bursts, seconds apart |
| Count slow time at three quarters | Not built. It spends 10 s of the promise, and no trial lost a healthy lease without it |
| Followers keep a debt of uncounted time, which the next leader pays | Built later: see below |

| Trial | Longest requeue | Healthy leases lost |
|---|---|---|
| The audit's `starve` and `stutter`, four servers with TLS, seed 2: before and after | 49.7 s, **30.8 s** | 0 |
| The same on five servers, seeds 3 and 4, after | 51.3 s, 42.2 s | 0 |
| `SlowMajorityTest`: loops that wait up to 2 s for a processor, or syncs of up to 3 s | 32.3 to 58.5 s | 0 |

Each is one run, on a machine with more work than cores.

## Wrong guesses

- We expected the old code to break the promise at once. Seeds 1 and 2 gave 39 and 50 s on this machine, so the simulation needed slow processors to show the fault reliably.
- We took a gap in the leader's own loop for a pause, and one simulated requeue took 69.5 s. Pauses are now judged by the control loop.
- We thought that only commits were slow. A starved server also hands its partitions over and gets them back, since a log thread that waits for a processor looks like a stalled disk.

## Elections on slow servers

The clock did not count elections, and very slow servers needed many. On twelve more seeds of the four harshest cases of `SlowMajorityTest`, 14 of 48 requeues took over 60 s.
Printing each partition's leader once a second showed where the time went.

- **A quick server won, and stepped down a second later,** ten times in a row in the worst seed. Its slow voter had not yet said that it followed. A new leader now gives voters that send pulses 5 s.
- **Two slow servers went up to 43 s without a leader.** An election timed out after 150 ms at first, and each new term voided the votes on their way. It now stays open while a voter that sends pulses
  has yet to answer. After a split vote one candidate waits for the other, since a random delay far shorter than a round trip breaks no tie.
- **A starved loop was late to miss a dead leader,** because its clock moves at most 0.3 s a turn. After 2 s of silence it now takes the control loop's count.

| One server of three is dead, and loops wait for a processor | Before, 20 seeds | First two changes, 60 seeds | All three, 60 seeds |
|---|---|---|---|
| Up to 2 s, on one server | 10 late, longest 127.0 s | none, 56.0 s | none, 56.0 s |
| Up to 1.5 s, on both | 3 late, 77.9 s | none, 56.3 s | none, 56.3 s |
| Up to 2 s, on both | not run | 7 late, 63.1 s | 3 late, 60.7 s |

No healthy worker lost a lease. A healthy cluster replaces a leader that loses power as quickly as before: 1.1 s at the median of 200 seeds, and 1.3 s at most.
We had guessed that timeouts which grow with each failure would be the cure. They already grew, and the worst seeds were elections that had been won.
We did not build timeouts from a measured round trip: a pulse already says that an answer is worth waiting for, and needs no estimate.

## Counting elections

With waits of up to 3 s on both servers, 37 of 60 requeues were still late. We had built a charge for the election once, undone it, and written that no fix was possible,
because a new leader cannot tell a live worker from a dead one. That is true only at first: it can tell once the live ones have had time to renew.

Each replica times how long its log has had no command while it heard a majority (`Interregnum`). All in its log is at least that old, so the winner's first tick takes that much off every lease.
A lease keeps three times the wait, up to half its length, or what it had.

| Waits of up to 3 s on both servers, 60 seeds; each row adds to the last | Late | Longest |
|---|---|---|
| Before | 37 | 100 s |
| The charge | 19 | 97 s |
| A leader is given up by the control loop's count of its silence, after 0.5 s | 8 | 84 s |
| An election's 8 s of patience are counted on the loop's own slow clock | **0** | **50 s** |

No healthy worker lost a lease. The last row was the surprise: a vote's seven hops took 10 s, so elections that would have been won were called off, for up to 55 s.

With a leader killed after each second, a lease of 30 s lasted 45 s. A charge that always spared half a lease made that 39.6 s, and sparing by the wait 35 s.
The rest was 0.1 s after each election, in which a leader had yet to hear its followers' pulses and so counted nothing.

The first attempt was undone for seed 71004861, in which a grant that only the next leader committed lasted 2.8 s of 5. Nobody held that lease, since its answer was lost with the old leader.
The simulation's check counted at most 2 s of any election as working time, so no fix could pass it. It now counts the time that was charged, and `SlowMajorityTest` checks that an outage is not.

We considered keeping the charge out of the replicated state, as a horizon that the leader works out from when it applied each tick. But the last renewals before a death are applied only after the election, so they would have gone uncharged.

A partition that commits nothing for 45 s, with a majority present, is still late. It answers no call either.

## Ticks and renewals, in short

It does not wait for commits. Ticks and renewals enter the log in the order of their times, so slow servers apply an expiry late, but never ahead of a renewal
that came first. A tick that is due goes ahead of other commands, so no renewal is charged for time before it was sent. At most a third
of a lease is in flight, which is all that stalled disks can cost a lease.
