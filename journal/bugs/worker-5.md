# Jobs within `--memory` were killed for it

Found by the models that searched 0.2.0 for bugs.

The sum over a job's processes was too high in three ways. `MemoryUse` now does the counting.

- A child between `vfork` and `exec` showed all its parent's memory. It is passed over: it has run no program yet, and its anonymous and
  file pages both equal its parent's, which a forked child's do not. `kcmp` would be exact, but containers forbid it.
- Root in a container may not read another user's `smaps_rollup`, and resident sizes were added up instead. The thread now takes the
  owner's file rights for the read. Of processes that stay unreadable only the largest counts.
- A mapped file on a tmpfs counted as shared memory. Now only anonymous shared memory, deleted files and those directly in `/dev/shm` do.

A process that exits during the count leaves its share to those that are read after it: see [t-worker-6](t-worker-6.md).

Shown by `MemoryTest` in `faults/test_worker_verdicts.py`, which also checks that the limit still holds. Cost: one more small read for
each process in an exact count, and `smaps` for one with shared memory.
