# A server that is starved of CPU

[Credit](credit.md) has since replaced the window for checkpoints, and [the lease clock](lease-clock.md) no longer waits for commits.

## The problem

Three servers at x2.4 had lost one, and the host took a quarter of another's CPU for 25 s. The cluster did not come back in the 130 s
that were left. Nothing accepted was lost, but nothing was requeued either, so promise 5 broke. Two causes were plain in the code: each
worker sent all its unanswered checkpoints to every server that it tried, and a waiting renewal was charged a tenth of its memory.

Mending those was not enough. With 16 busy loops on a survivor's 8 cores for 25 s, the longest requeue was 63.6 s.

The lease clock moved by logged ticks of at most a second, one at a time. Where an entry took 4 s, it ran at a quarter of its speed.

## A smaller copy

`zone-squeeze.toml` at x1 on three servers of 2 cores each, with the zone lost at 45 s and a server killed at 48 s. From 50 s, 12 busy
loops share the cores of one survivor, which leaves it under half a core. Each row is one run, and adds to the row above.

| Design | Starved for | Longest requeue | Longest submission |
|---|---|---|---|
| As it was | 30 s | **72.6 s** | 51.6 s |
| A window for checkpoints, renewals as bare numbers, workers' messages in slices | 30 s | 54.1 s | 19.7 s |
| Replicas take turns to apply, and a slow renewal is not repeated | 30 s | 41.9 s | 4.9 s |
| The same | 75 s | 56.2 s | 30.2 s |
| A leader waits out a stall of its last follower | 75 s | 38.7 s | 2.4 s |

No healthy machine lost a lease in any of them. The host was about a third quicker in the last run than in the one before it.

## What was wrong

- **The queues fed the collector.** Four seconds of waiting renewals were six objects for each of 850,000 leases. The server that was
  *not* starved paused for 300 ms in every second. The starved one paused for up to 1.9 s.
- **An append waited for 12 slices of applying,** of a megabyte each, and then again for its sync and its acknowledgement.
- **Workers made it worse.** A checkpoint could wait 4 s in a server, which is as long as a worker waits in silence. So they
  reconnected, from the slow server to the other and back.
- **Each pause of over a second cost an election,** though with two servers left it could choose nobody else. Terms went from 2 to 22 in 35 s.

## What the fix broke, and what it showed

- **The wait for a last follower never ended** if that server was declared lost meanwhile. Once out of the directory it stopped growing silent. Eight of
  35,000 simulated seeds failed to heal, where the 300 that run with the tests had all passed.
- **A lease could end 0.8 s early.** [The audit](outside-audit.md) found that with its new faults, and it was an old bug. With one tick in flight, the tick after a stall
  followed a renewal into the log and charged it for time before it was sent. A margin of 0.8 s on every lease would have delayed every requeue. So ticks are now
  pipelined, and a due one goes ahead of other commands.
- **That in turn counted up to 1.2 s of a stall,** as the next tick added its end. Our first test of it passed without the fix: the error averages to
  nothing unless the stalls keep step with the ticks.

## Options that were not built

| Option | Why not |
|---|---|
| Ticks of 3 s, or uncapped | It keeps promise 5 by expiring the leases whose renewals are stuck in the same queues. That trades a late requeue for a million lost leases |
| A starved server hands over its groups and shuts out its workers | Every signal that we could think of also fires on a cluster that is merely saturated, where the load would bounce between servers |
| Leaders' applying goes before followers' | Followers would lag by up to 256 MiB under any saturation, and a failover would wait for that |

## Wrong guesses

- We suspected the store's loop, whose priority is low, of blocking apply. It was under 1% of the profile.
- We took the elections for leadership flapping between the two servers, and designed a delay against that. The logs showed one
  server electing itself again and again.

## What is left

A server can be starved so far that it cannot apply renewals at all. We have not looked for that point. Past it the server is as good as down,
and so is a partition that needs it.

## What a slow server does

A server listens before its replicas start, since on a crowded machine they would leave it little time to do so. Until it has caught up, a round of over 200 ms
sends callers to other servers. The build makes a start-up cache for servers, from a few seconds of the rig: see `ServerTraining`.

A server that is short of CPU or disk must keep renewals flowing:

1. Its level of [credit](../docs/architecture.md#one-checkpoint) falls, so checkpoints wait at their workers, and come back by degrees.
2. A link has one entry's share of checkpoints in flight at most. That also bounds workers that ask for no credit: a checkpoint
   that has waited 1.5 s for room is refused, with a hint of about 4 s.
3. Its workers are told not to repeat a slow renewal, and stay with it while their renewals commit, however late. If it has 500 or more, and five seconds in a row are slow, they renew every third of a lease
   until a lease has passed without that.
4. A loop's replicas take turns to apply, 64 KiB at a time, so an append never waits behind their backlog.
