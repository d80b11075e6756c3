# A worker that resumed large checkpoints was cut off as slow

Found by the models that searched 0.2.0 for bugs.

**How it showed.** 384 jobs with checkpoints of 1 MB went to one worker on a link of 400 Mbit/s. The server closed it as slow, and up to 333 jobs were charged a lost machine.

**Cause.** Grants for a stream had no limit in bytes, so the server itself made a backlog larger than its room for unsent replies.

**Fix.** A stream asks for about 4 MiB of leases at a time, and for none while over 1 MiB waits to be sent to it. Nor does any stream of an event loop ask while all of them together
fill half its room. The transport says when that has drained, and closes a worker that holds the others up by taking nothing for 15 s.

**Test.** `SlowLinkTest`, and `FramesTest.theServiceLearnsWhenAStreamBacksUpAndWhenItHasDrained`.

**Cost.** Large leases take more rounds of grants. Many slow workers can delay grants to the others on their loop.

**Open.** Grants that are already on their way are still sent, so when many workers ask at once on a small heap they can pass the room, and a worker is closed. `SlowLinkTest` shows the bytes, marked as a known issue.
A lease's size is unknown until it is granted, and to count 4 MiB for every grant in flight would slow all ordinary ones.
