# IDs and epochs skip ahead when a history may have been lost

## The problem

An ID was a counter in its partition, and an epoch a counter in its job. Whatever took a log back took the counters back too, and every
cluster began at `j35s-0`. We tried it on three real servers: 30 jobs were waiting, the history that was then lost added 30 and leased all 60,
and so did the history that replaced it.

| Loss | IDs used again, of 30 | Lost leases' results accepted, of 60 | Now |
|---|---|---|---|
| `remove --lost` of two servers, with the survivor behind | 20 | 50 | 0 and 0 |
| All three restored from old disk images | 26 | 56 | 0 and 0 |

A report is only an ID and an epoch, and outside files are named by the same two. So those two must differ: no third field would help.

## Options

| Option | Why not |
|---|---|
| The cluster's ID in each job's ID | A restore keeps old IDs, so each needs a table of prefixes. It does nothing for a loss within one cluster |
| Add a fixed amount at `remove --lost` | Two restores of one backup add the same amount. A restore from disk images runs no command |
| Numbers from the clock | Two clusters or restores can begin in the same second, and 31 bits hold no finer time |
| 64-bit epochs with a random part | They would be strings in JSON, old workers would cut them short, and no epoch would be 1 |
| Skip at random with every new leader | Safe, but each failover and each evening-out of leaders would give waiting jobs epochs of eight digits |
| Skip at random unless a majority has forgotten nothing | Taken |

## What we chose

Each replica has a continuity ID, which its mark keeps for as long as it can prove that its disk is not old. A leader's first entry is a roll
call of those IDs. If a majority's are as the log last recorded, that majority shares a replica with every commit since, and nothing was lost.
Otherwise the entry begins a branch, with a random seed:

- **IDs.** The serial number of batches skips ahead. It still only rises, so the store's keys stay in order and an ID is still one 64-bit number, of at most
  12 digits. A cluster's first branch starts anywhere in the lower half of 2^50. Branch *n* skips at most 1/(16 + *n*) of what is left, so they never run out.
- **Epochs.** A job that is older than the branch skips once, at its next grant. All of a partition's jobs skip alike: a million separate draws would
  make one clash likely enough to matter. New jobs start at 1. It costs two integers for each started job, and nothing in its record.
- **Notices** skip to the time, since their addressees compare numbers and a random one could be lower.
- **Cursors** of `Follow` name their branch, and one of another branch goes back to the start of this one.

| Clash | Odds |
|---|---|
| Two clusters of a million submissions each share any ID | 1 in 280 million |
| Two restores of one backup, with a million new submissions each, share any ID | About 1 in 25 million |
| Two histories give a partition's old jobs the same epoch | 1 in 67 million, for each pair of attempts |

With a million records, `rig fill` showed 24.8 bytes stored for each, against 26.2 with short IDs. That is one run each on a busy machine, and shows only
that the difference is below the noise. A renewal takes about five bytes more in the log.

**A restore needs nothing more for its IDs and epochs.** Its servers have new continuity IDs, so each partition branches by itself. Leases outlive a branch,
since a reboot of all servers must cost no job, so [a restore](backups.md) itself queues the running jobs before it serves.

## What went wrong, and what is left

- We first used the replicas' start IDs. Then every `down` and `up` skipped epochs, for no loss. Marks can tell those restarts apart. A reboot of most servers still skips.
- We thought only of IDs and epochs. Reading on, we saw that a partition that went back would number its notices again, and the others would ignore them as repeats:
  a new sweep would lack most of its parts. Cursors had the same fault.
- A leader appended callers' commands before it had applied its own first entry, so they could pass the roll call. It now waits.
- The first branch leaves epochs alone, because jobs that an earlier release stored may count on them. So a disk image from before the upgrade, once restored, can repeat an epoch, though no ID.
- Not covered: a majority resumed from snapshots of memory, which bring the marks back; and a cursor that was unused through two branches, which goes back only to the second.

## Branches, step by step

Each new leader first logs a **roll call** of its voters' **continuity IDs**. A replica keeps its ID in its mark, and draws a new one after a reboot or on an
old disk. Unless a majority's are unchanged since the last roll call, the log may be an
old copy, so the partition begins a new **branch**. Its serial numbers for IDs and its older jobs' epochs skip ahead at random. It greets the other partitions,
and the sweeps that they send before their welcome count as older. A new cluster's first branch picks where its IDs start.
If the voters have changed, a majority of the new ones will do, once the leader that changed them has a roll call in the log.
The first leader after a `cluster trust` always begins one: it can tell from the terms that were skipped since the last roll call. See `Branches`.

Notices are numbered within their sender's branch, and each parcel names the notice before it. So two partitions find out if either has gone back.
Then every cap, pool, hold and the brake is issued anew, and every dependant asks again. See `Repairs`.
