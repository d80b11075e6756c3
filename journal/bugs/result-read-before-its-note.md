# Old disks deleted the files of a result that had been read

Found by a tester, a model, on three real servers.

**How it showed.** A job's outputs were uploaded, but the position that covers its result was not written: the store failed just then, or the server died.
`squall wait` reported success all the same. The workers went, and all servers booted on disks from before the result. Their collector deleted the outputs,
which were then missing when the true disks were put back.

**Cause.** Only the answer to the worker waits for the position. Reads show a result once it is committed. Checkpoints and inputs had the same gap.

**Fix.** A partition that begins a branch may be on old disks. For a week the collector [keeps what was written before that](../object-store.md#what-a-branch-holds), unless its job is deleted.

**Tests.** `test_an_old_disk_deletes_no_file…` in `faults/test_gone_back.py` takes the steps above and fetches the file. It replaces a test that asked for reads to wait, which was only one way to keep the file.
`CollectorTest.oldDisksKeep…` has outputs, a checkpoint and an input.

## Rolled back with their memory (inherited-1)

Such machines begin no branch, so only positions guarded the store, and those come after a result can be read.

**Fix.** Before a report or a submission is proposed, its server writes a *claim* on its objects to the store. It deletes that once a position covers the outcome. The collector reads
the claims, then the positions, and only then asks the partitions. A claim whose outcome is in doubt is settled a minute later. One whose server died holds for a week.

**What we rejected.** Keeping objects of unknown batches and later epochs. It misses a job that was running when the machine was saved: there its lease just lapses.

**Tests.** `test_a_rollback_with_memory…` now passes. Its piece of garbage had the name of the claimed attempt, and now has another's. `KeepingTest` has three tests of claims.

**Cost.** A report that names objects waits for one more write to the store, and is not recorded while the store is down. A busy server writes and deletes at most ten claims a second.
Each page of garbage takes about ten more requests.
