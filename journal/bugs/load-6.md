# A worker that resumed large checkpoints was cut off as slow

Found by the models that searched 0.2.0 for bugs.

**How it showed.** 384 jobs with checkpoints of 1 MB went to one worker on a link of 400 Mbit/s. The server closed it as slow, and up to 333 jobs were charged a lost machine.

**Cause.** Grants for a stream had no limit in bytes, so the server itself made a backlog larger than its room for unsent replies.

**Fix.** A stream asks for about 4 MiB of leases at a time, and for none while over 1 MiB waits to be sent to it. Nor does any stream of an event loop ask while all of them together
fill half its room. The transport says when that has drained, and closes a worker that holds the others up by taking nothing for 15 s.

**Test.** `SlowLinkTest`, and `FramesTest.theServiceLearnsWhenAStreamBacksUpAndWhenItHasDrained`.

**Cost.** Large leases take more rounds of grants. Many slow workers can delay grants to the others on their loop.

**What that missed.** Grants that were already on their way were still sent, so many workers that asked at once on a small heap could pass the room. A lease's size is unknown until it is granted,
and to count 4 MiB for every grant in flight would slow all ordinary ones.

**Second fix.** A server expects a line's leases to be as large as its last ones, and keeps the expected bytes in flight under a sixteenth of its buffer, or 4 MiB. A grant is cut short at four times its expected size, or 64 KiB.
One that is larger even so, and finds its stream backed up, is handed back. `SlowLinkTest.manyWorkers…` shows the bytes on simulated links; no real closing was run.

The bound was first an eighth. A reviewer, a model, showed that too much where eight event loops divide the room and the busy workers share one. The test now has that case's buffer.

**Its cost.** A line's first grants are of at most 64 KiB. When its leases suddenly grow, some jobs show an attempt that was handed back.

Grants that wait for a hung leader count towards both bounds, of bytes and of jobs. If they fill one, that server grants nothing from other partitions until the leader changes or their entries time out, after 3 s.
A tester, a model, suspected it, and `HungLeaderTest` shows it and its end. It takes a whole bound's worth of grants before the partition counts as stalled, at 400 ms. To leave them out of the count was rejected:
when all partitions are slow, their late answers would pass the room that the bound protects.
