# One `--cwd` on a dead share wedged the whole worker

Found by the models that searched 0.2.0 for bugs.

The thread that watches all jobs looked at that folder itself, and waited for good while another thread renewed the leases. Moving the look
to the four starter threads would only have used those up, each holding a lock that the first thread needs to write shipped files.

- Every start, of setup and finally scripts too, now does its looking on a starter thread. `Errands` adds threads while all are stuck.
- A write waits only for starts that are under a second old. An older one has long closed its copies of our descriptors.
- A start is given up after a minute, or 5 s after its job was stopped. That is trouble which the job may have caused, so the fifth gives a verdict.
- If the watching thread stalls for two minutes all the same, as on a dead work disk, the worker hands its jobs back and exits with 1.

Shown by `faults/test_worker_verdicts.py`, on a FUSE mount that nobody serves, and by `StallWatchTest`. Cost: a stuck start keeps a thread until
the share answers, up to 1,024, after which the machine starts nothing. A share that is away for over five minutes fails the jobs that start on it.
