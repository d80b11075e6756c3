# A checker that needs no order

## The problem

The checker must judge tens of millions of jobs from up to 1,000 hosts whose clocks differ by tens of
milliseconds. Some of those hosts are destroyed on purpose, with records still in their buffers. A
lost record must not invent a violation, and should hide as little as possible.

## Options

**Search for a linearization**, as general checkers do. That needs each job's whole history, with a
record for every request and every answer. Not built: a job's status is one rising number, so there
is nothing to search for.

**Merge all records into one order, then replay a model.** This was the first design. Requests would
be moved earlier and answers later by the clock skew, and the merge would wait for the slowest part.
It was dropped on paper, for two reasons. A worker process that is frozen between reading its clock
and writing its record delivers that record 90 s late. And a checkpoint that the servers saved, but
whose writer died unrecorded, looks to a model like one that they made up.

**Make every rule a contradiction between two records.** This is what was built.

- Most rules compare epochs and sequences, with no clock: a checkpoint accepted at epoch 1 with a
  higher sequence than epoch 2 resumed from is wrong whenever either was heard.
- The rest compare when a request was sent with when a later state became known, less the skew.
- Outputs and checkpoints carry a hash of job and epoch. They need no record of being sent, which
  also halves the records for checkpoints, the most numerous kind.

Records are still sorted, for half a second, because order makes the timed rules stronger. It is not
needed to make them sound: a test shuffles a right history and drops a quarter of it, 2,000 times.

## What needs a missing record

Three findings rest on something not having happened: a job ran that nobody submitted, a job was
cancelled unasked, and an unsigned result that nobody sent. Each is judged at the end, and is dropped
if a part of the kind that could have made the record was lost.

A lost part's machines might still be renewing, and then a late requeue would be no fault. So a part
that cannot hear the checker stops its machines, and the 60 s count from when it must have done so.

## Goodput: which copy of repeated work counts

Work that is lost and done again is credited once. Crediting the first copy is simpler, but orphans
on a full fleet often do not run again before the run ends, so the loss would never show. The rig
credits only work that survived. As a check, `zone-squeeze.toml` cut to 100 s at scale 0.25, against
an in-memory scheduler, scored 96.9%. Losing 15 s each for 36,800 jobs predicts 96.5%, and a little
more as some of that work was done during warm-up.
