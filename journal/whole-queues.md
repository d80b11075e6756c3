# A whole queue is cancelled or reprioritised by decree

## The problem

An act on a queue read and rewrote each of its batches, 1,000 to an entry. That is quick for sweeps, which are few batches, but
3 million jobs submitted ten to a call are 300,000. On five cores `cancel` and `prioritize` took 3.0 to 3.6 s, and the aim is 1 s.

## Options

| Option | Why not |
|---|---|
| Larger or cheaper slices | The cost stays linear, and one job to a call is ten times as many batches |
| Hold the queue, answer, and cancel in the background | Later reads would show queued jobs, and a client must see its own cancel |
| Join small submissions into one batch | A batch is the unit of IDs, keys and deletion, and it would not help what is already stored |
| Change lanes and counts in bulk, and let batches catch up | Taken |

## What we chose

The first slice is as before, so a small queue never meets the rest. If there is more, one entry does it all:

- Batches with started jobs are acted on one by one. They are in memory anyway.
- Lanes are dropped, or handed to the new priority's lane as stretches of stored entries. Tallies change by subtraction.
- A **decree** stays in the image. A batch that is read from the store obeys the decrees that are newer than its last save. That
  touches nothing but the batch, so replicas may do it at different times.
- Each tick rewrites 250 batches and lists their cancelled jobs in the journal, whose positions must be the same on all replicas.

Held and blocked jobs are in no lane. A partition remembers up to 256 such batches for each queue, and the entry names them. If
lanes and named batches do not add up to the queue's unfinished jobs, `release` and `prioritize` go on in slices.
The list decides nothing by itself, because a replica that was upgraded later has a shorter one.

Such an entry has format 2. The front sends one only when every server has
just answered that it reads it. With a server away or not yet upgraded, the act takes slices.

| 3 million jobs, ten to a call, five cores; seconds in three runs | `release` | `prioritize` | `cancel` |
|---|---|---|---|
| Slices | 1.53 / 0.94 / 0.97 | 3.01 / 3.40 / 3.04 | 2.96 / 3.59 / 3.06 |
| Decrees, 1,000 batches to a tick | 0.74 / 0.50 / 0.42 | 0.71 / 0.91 / 0.97 | 1.26 / 0.84 / 0.77 |

With 1,000 to a tick, rewriting for one command slowed the next. [Campaign speed](past-runs/campaigns.md#a-queue-of-3-million-plain-jobs)
has the figures for 250.

## The price

Followers get a large cancel's jobs late: at most 1,250 batches a second from each partition. An empty page then no longer means
that nothing has ended, and a resumed `results --follow` would have stopped on one. So a page now says whether it is `behind`.

`delete` still takes slices, since it has to touch every batch to free its disk.
