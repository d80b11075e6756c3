# No input halts the cluster

## The problem

Two ordinary histories left a lane that counted a job which it could not find (core-1 and core-2). The next grant threw. It was in the log, so every replica halted, at every start.
Mending the two keys was easy. The hard part was a cluster that had already met one: its lanes might be spoiled in the log, or in a saved image, and that differs between replicas.

## Options

| Option | Outcome |
|---|---|
| Mend the keys for entries of every format | Rejected by reading. A replica that saved after the bad entry keeps the spoiled lane, and one that replays it does not. And a grant between the bad entry and the halt may have taken the other job of the shared bucket, which its worker was told |
| Heal an image as it is opened | Rejected for the same reason: replicas open images from different points of the log |
| Drop a lane that has no entry | Its job would never start |
| **Replay the old mistakes, and count anew at a point that the log fixes** | Chosen |

`OldAvoidances` keeps both mistakes for entries up to format 11. The first entry of a later format looks for spoiled queues among the started jobs, which are in memory, and `LaneRecounts` counts those queues' lanes from their batches.
A sound cluster is left as it is. A grant that finds a lane with no entry has the same recount made, where it used to throw. In an entry of format 12 that would be a new bug, so it is logged as an error, and tests fail on it.

One difference cannot be mended. f2ec0117 did not store the avoidance of a nameless worker, so its replicas could already differ after a restart. Each disk replays as f2ec0117 would have replayed it, and the [state checks](state-checks.md) find the rest.

## The board

It holds nothing that the partitions do not. So an exception while it takes hints, counts a grant or is searched for a job empties it, and each partition is asked for full hints.
To undo only the failed change was rejected: nobody knows how far it got. Lines and queues that others still hold are left empty, as if their jobs had gone.
A hint that throws every time would keep that board empty. That stops its server's grants, but not its replicas or its callers, who can cancel the job.

## The test

The random test that existed had no rows, `requeue`, `update` or `fail`, so it met neither bug. `MixedHistoriesTest` gives each seed a random subset of about sixty features, and mixes them on three replicas that save and restart at different times.
Its first form failed 45 of 2,565 seeds on the old code. It also fails if no seed has sent some field of a job's settings, an order, an act, a grant or a finish, or some verb. So it cannot fall behind again.

It leaves out reruns in histories where a partition goes back to a copy. There a rerun can arrive before its original has been repaired, and a dependant then stays blocked. That has not been shown on real servers.

## Still to do

An entry that throws for another reason still halts each server that applies it. To stop only that replica is designed but not built: it must throw its unsaved state away, and never skip the entry by itself.
