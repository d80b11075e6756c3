# A job that filled the disk outside its folder got no verdict

Found by the models that searched 0.2.0 for bugs.

What it wrote to `$TMPDIR` stayed, so each later attempt found the disk full before it began, which never counts.

The worker now remembers the jobs that were running when the disk filled, until it has room again, and counts their attempts. To spare
their neighbours, only a job that wrote at least a quarter of the room that it found is remembered. The kernel adds a child's count of
written bytes to its parent's when it is reaped, which is how the worker learns it.

Shown by `StorageTest` in `faults/test_worker_verdicts.py`, for the culprit and for a bystander. Cost: two small reads for each job.
The file is not removed, so the machine stays out of use. A job that fills the disk with `fallocate` or through a mapping is not
recognised, and waits for room.

Jobs [no longer work in the worker's `TMPDIR`](../job-folders.md), nor share it, so the first reproduction fills no disk.
With `--work-dir` on the small disk, a job that fills it outside its own folder fails, as before.
