# A worker that resumed large checkpoints was cut off as slow

**How it showed.** 384 jobs with checkpoints of 1 MB went to one worker on a link of 400 Mbit/s. The server closed it as slow, and up to 333 jobs were charged a lost machine.

**Cause.** Grants for a stream had no limit in bytes, so the server itself made a backlog larger than its room for unsent replies.

**Fix.** A stream asks for about 4 MiB of leases at a time, and for none while over 1 MiB waits to be sent to it. The transport says when that has drained.

**Test.** `SlowLinkTest`, and `FramesTest.theServiceLearnsWhenAStreamBacksUpAndWhenItHasDrained`.

**Cost.** Large leases take more rounds of grants. The pace is each worker's own: dozens of slow workers on one event loop that all resume large checkpoints at once can still pass the room, and every grant gives at least one lease.
