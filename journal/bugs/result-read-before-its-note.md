# Old disks deleted the files of a result that had been read

Found by a tester, a model, on three real servers.

**How it showed.** A job's outputs were uploaded, but the position that covers its result was not written: the store failed just then, or the server died.
`squall wait` reported success all the same. The workers went, and all servers booted on disks from before the result. Their collector deleted the outputs,
which were then missing when the true disks were put back.

**Cause.** Only the answer to the worker waits for the position. Reads show a result once it is committed. Checkpoints and inputs had the same gap.

**Fix.** A partition that begins a branch may be on old disks. For a week the collector [keeps what was written before that](../object-store.md#what-a-branch-holds), unless its job is deleted.

**Tests.** `test_an_old_disk_deletes_no_file…` in `faults/test_gone_back.py` takes the steps above and fetches the file. It replaces a test that asked for reads to wait, which was only one way to keep the file.
`CollectorTest.oldDisksKeep…` has outputs, a checkpoint and an input.

**Still open.** Machines that are rolled back with their memory begin no branch. There only positions guard the store, so a file is safe from the moment its worker is answered,
and not from when it can be read. `test_a_rollback_with_memory…` shows that, and is expected to fail.
