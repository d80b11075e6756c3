# A queue's cap and a pool are kept by permits

## The problem

A cap on running jobs stands for licences, so it must never be exceeded, yet a queue's jobs are in every partition and no
master may sit on a job's path.

## Options

None of the rejected ones was built; each failed on paper.

| Option | Verdict |
|---|---|
| Servers count from their boards | Boards are milliseconds old, so two servers both see the last free place |
| An equal allowance for each partition | A cap of 3 cannot be split 24 ways |
| Keep a capped queue in one partition | Jobs never move, and a cap can be set while they run. Used for capped *sweeps*, whose cap is known at submission |
| A broker with a ledger of allowances | Needs its own fencing, and every partition's answer after each change of broker |
| **Permits, passed in notices** | Chosen: sweeps already needed exactly-once notices, and conservation makes safety independent of who asks for a move |

## What took thought

Lowering a cap below what runs. Our first idea gave each partition permits for its running jobs and booked the excess as a
debt in one place. But then the others reuse their permits for ever while the debt stands. Now a new cap voids all permits,
running jobs owe theirs to partition 0, and that one starts deep in debt until the delivery of the cap has told it how many
they are.

`RandomHistoryTest` changes caps under load with repeated and reordered notices, and checks the cap at every grant.

## Pools

A pool is a cap across queues. It is kept as a capped queue that has no jobs of its own, so the permits, their notices, hints and broker are the same code.
Only the choice of where permits go had to change.

- By age alone, an old sweep would keep the whole pool from a newer queue. So queues' shares come before age.
- A job in a pool and under a cap needs two permits in one partition. If each went to its own best lane they would meet only by chance, and if each followed the
  other neither would move. The pool's go first, and the queue's follow them.
- We first took shares from the dispatcher, which counts grants on their way. A grant then raised its queue's share, the broker sent the permit to another queue's
  partition, and the grant found none. The same happened there. In about 1 seed in 400 nothing ever ran again. The broker now counts only running jobs.

With real workers, 3 million jobs of 1 s in two queues ran 6, 2 and 10 at once as the pool was resized, and never more, with one of three servers killed.
They used the pool for half of the time, since a lease lasts a second longer than its process.

## Price

A permit that must change partition takes about four commits. A cap counts leases, so a cancelled job's process may hold
its licence until its worker has stopped it.

## In short

A queue's cap is kept by **permits**, which partitions spend on grants and pass to each other in notices. Permits are neither
made nor lost on the way, so a cap holds with no coordinator on the path. A **pool** is kept as a capped queue with no jobs of its own, and a grant takes a permit from both.
While some machine passes it over for a queue's other jobs, a lane that leaves permits unused may claim only a few, and one that starts nothing comes last for up to 2 s for each partition.
So jobs that fit no machine hold up no others. See `PermitCalls` and `PermitDemand`.
A machine's resources are part of its pull, like its slots, and its worker picks the devices.
