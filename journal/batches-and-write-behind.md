# Jobs are stored as batches, and written behind

## The problem

A window holds up to 147 million records, 125 million of them waiting, and the goal is twice batched PostgreSQL's
lifecycles a second at half its CPU. That leaves about 30 µs of CPU for a whole lifecycle over three replicas. An earlier
trial of RocksDB put one overwrite at 9-15 µs with compaction, so a key for each job, rewritten at submit, grant and result
on three replicas, would have used the budget three times over. That is arithmetic: we did not build it.

## Options

| Option | Why not, or why |
|---|---|
| A key for each job | Too slow, as above; 3 million writes to cancel a sweep |
| Blocks of 64 job records, rewritten on change | Long jobs end one at a time, so each result would rewrite its neighbours' output: up to 64 times the bytes |
| Results in one append-only run | Exporting a sweep would scan every other job's results too |
| **Sets of indexes for each batch; results in write-once pieces; leases in memory** | Chosen |

With states as Roaring bitmaps, hold, cancel, priority, rerun and `--where` are all set operations, and a plain submission
and a sweep's part are the same thing. One class, `Ledger`, makes every move.

## Consequences

- Lease deadlines must be in the saved image. We first meant to leave them out and give restored leases a fresh term, but
  then replicas disagree on what a tick expires. So each save writes every lease, and saves are spaced so that this is at
  most a third of what they write.
- What is cached differs between replicas and must decide nothing. Every test of `core` runs on three replicas, one that
  never saves and two that save and restart at random, and compares all their answers.
- A submission of one job pays for a whole batch: about five small keys.
