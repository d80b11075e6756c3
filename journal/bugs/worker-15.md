# An overflow of inotify dropped another job's last rename

Found by the models that searched 0.2.0 for bugs.

When the kernel's queue overflowed, every job's file was treated as written in place, which does not count as a last act.

After an overflow the worker goes by the file's attributes. One that has not changed is no save. One that was renamed or given its mode
after its last write is whole. If both fell in one tick of the clock, a new file that is no newer than its folder counts unless the job was
killed. All else is a write in place. A queue for each job would hit the limit on inotify instances.

Shown by `faults/test_worker_saves.py`, with a half-written file beside the renamed ones. Cost: during an overflow, a file that is created
in place, half written within one tick and left by a job that exits would count.
