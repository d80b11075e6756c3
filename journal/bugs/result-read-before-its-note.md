# A result can be read before the store has its note

**Open.** It can lose files. Found by a tester, a model, on three real servers.

**Trigger.** A job's outputs are uploaded, but the position that covers its result is not written: the store fails just then, or the server dies.
`squall wait` reports success all the same. The workers go, and all servers boot on disks from before the result. Their collector deletes the outputs,
which are then missing when the true disks are put back. With the position written, the same steps lose nothing.

**Cause.** Only the answer to the worker [waits for the position](../object-store.md). Reads show a result once it is committed.

**Options.** Reads could wait for the position too, but then no such result could be read while the store is down. A position written before
the report is proposed would narrow the gap without closing it, and double the wait.

**To avoid it.** Restore a backup, not old disks.

**Test.** `faults/test_gone_back.py`, `test_no_stored_file_is_shown…`, which is expected to fail.
