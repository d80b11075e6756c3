# An update is a change and a set of jobs

## The problem

A wrong timeout on three million jobs could be cured only by cancelling them, with their dependants. A job that has not started is a few bits in its batch, and a batch's header never changes:
keys, reruns and the repair of a lost partition all rest on that.

## The options

These were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Rewrite the header | It cannot change some of a sweep's jobs. Ended jobs would seem to have run with the new settings |
| Move the selected jobs to a new batch | Their IDs name their batch |
| A record for each job | Three million writes |
| **The batch keeps each change with a compressed set of indexes** | Chosen. It costs what a hold costs |

A job's settings are its header's, with every change that has its index. Slots, memory and labels also move queued jobs to another bucket, and so to another lane.
That lane's key repeats the change. Without it, a grant would have to work the bucket out backwards from the shape.

A spread sweep is updated by its home and a notice, as it is cancelled, so it is updated whole or not at all. Other actions on a queue go through each partition by itself.
That would leave half a sweep updated if a server died, so an update of a queue only finds such sweeps, and then sends each to its home.

## Attempts that are running

- **A longer timeout** rides on the answers to renewals. A changed priority is repeated there until the attempt ends, but an update may reach a million running jobs. So it is repeated for two leases only.
  A lease that lasts that long has been renewed meanwhile.
- **Fewer retries** must not surprise a worker. It reports a failure at once if the job has a retry left, and otherwise first asks whether its machine is to blame. So such an attempt keeps one retry.
- **Slots** are counted from the grant, so a running job gives back what it took.

## What we got wrong

- A job that fails on one machine and passes on another goes back to the first, to judge it. After an update it might no longer fit there, and waited for ever. Now that failure stands, as if the machine had left.
  To let the return ignore the update would have run the job where its user had just forbidden that.
- Servers of 0.5.0 passed over a rerun's new fields, and ran it with the old settings. The client now asks for their level first.

## Measured

Three servers with 12 partitions on six cores of a crowded host. The sweep has 3 million jobs, of which 60,000 to 180,000 are leased. Three runs each, by the API.

| Update | Seconds | The slowest submission beside it, ms |
|---|---|---|
| A sweep's timeout | 0.20; 0.13; 0.12 | 36; 20; 13 |
| A queue's memory | 0.24; 0.15; 0.15 | 37; 35; 58 |
| A sweep's memory, retries and a label, at first | 0.46; 0.54; 0.54 | 208; 470; 225 |

A new label recounts what each running job holds. At first it merged that job's changes and built its list of needs anew for each. The last answer is now kept, since neighbours are alike. That was not timed again.

## Two faults that followed

- **A lane from which jobs have left seems as old as they were,** until a grant drops their entries. So a younger job overtook an older one, as it also did after a cancel or a hold. To drop the entries at once would make a cancel read a batch for each.
  Instead the grant stops if dropping them has put its lane behind another, and the front chooses again. Our first rule stopped at any older lane, which would have cut every grant short beside a lane that no machine fits.
- **The forecast capped a job's run time by the whole sweep's timeout and retries,** and so was too early after a longer timeout for some jobs. It now takes the loosest limits that any job has.

## Reruns

A rerun first had only the updates that were for the whole sweep. So a job that its user had moved to another board with `--require` ran on the old one again, and a pass there cleared its failure.

A rerun has the same layout as its original, so each partition now copies the updates from its own part as it makes the rerun's (`UpdateOrders.inherit`). To gather them at the front would have put a bitmap for each
into the header. An update also keeps the ended jobs that it selected, since a user who corrects a suite's settings after its first failures means those too. The request's own settings are applied last.

## Cancelling with the command

`--cancel-on-exit` is set up before the submission is sent, and waits for its answer: a signal may come just as the jobs are saved. It is off by default, since a closed terminal would otherwise end a campaign.
