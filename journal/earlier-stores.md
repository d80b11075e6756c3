# Jobs that read from an earlier store

## The problem

After `store set`, old objects are still read where they are. A machine that lacked that earlier store handed such a job back, and took no job with files for 20 s.
It then got the same job again, from the head of its line. Work behind it never started, though it needed only the new store.

## The options

| Option | Why it won or lost |
|---|---|
| Work out a job's stores from its settings, at submission | It is exact for uploaded inputs. But `--input job:BUILD`, the usual case, names no store, and nor does a checkpoint. Batches from before the upgrade would have none either |
| Count all such jobs as reading from every earlier store | A fleet that lacks the old store would then never run a new pipeline |
| Mark each job as it is handed back | A sweep of 3 million would be leased once more in whole, and each job would take memory |
| **Mark the batch when one of its jobs is found to read there** | One hand-back moves the whole batch, in each partition, to a lane whose shape names that store |

A worker that cannot read already asks a server to try the same object. That call now also logs the mark, so no ending of an attempt changed, and no old entry replays
differently. The worker names the stores that it lacks when it connects. Its pause of 20 s is deleted.

## The cost

The mark is coarser than the truth. If some jobs of a sweep read from the old store and others from the new, as when each takes one output of a build that ran during
the move, all of them wait for a machine that has both. Such a sweep could not have ended without one anyway. A mark for a checkpoint binds only the jobs that have a
checkpoint in a store.
