# One buffer for a turn's replies

## The problem

At x2 of `release-day.toml` the callers' loops took a quarter of the servers' CPU. Of those 25 points, in two windows of 30 s before the faults:

| | Points |
|---|---|
| The kernel's sends and receives. On loopback that includes the receiver's side, and waking it | 6.3 |
| Making gRPC's replies, joining their buffers for TLS, and completing their promises | 3.3 |
| TLS | 2.0 |
| Checking a submission | 2.0 |
| Signing positions, and checking those that callers show | 1.6 |
| Reading HTTP/2 | 1.4 |
| Splitting a read's job into its fields, and writing them out again | 0.9 |
| Shipping, taking answers, sleeping, and many parts under 0.5 | The rest |

## What each change gained

One server with the threads of 4 cores took what each of three has at x2: 3,300 submissions and 6,600 reads a second, with TLS. Others kept the host busy.
The figures are % of a core by the profile of 30 s, for two runs of each version in turn. The changes ran together, and each row counts its own methods.

| Change | Before | After |
|---|---|---|
| A connection's replies are appended to one buffer (`Outbox`), and a small gRPC reply's three frames are written there directly (`SmallReplies`). This row is all of replying and flushing outside the kernel | 13.6; 14.5 | 10.1; 9.1 |
| A read's job goes out as the bytes that its partition made | 3.0; 3.2 | 1.2; 1.0 |
| A position is signed once, until an answer changes it | 2.7; 3.0 | 2.1; 2.0 |
| Open calls know their place in a list, and are not hashed. Only in the second run | 1.3; 1.3 | 0.8 |
| **The callers' loops** | 64.9; 68.0 | 60.5; 56.7 |
| The other loops, whose work did not change, and which so show the host's speed | 59.9; 64.6 | 64.9; 59.5 |

Beside the other loops that is **10 to 14% less,** or about 3% of a server. Latency on that host says nothing.

`SmallReplies` is a second way to write a reply. Netty's encoder still takes those over 8 KiB, streams, refusals, and any reply that must wait for a window.
It charges the connection's window by a negative increment, which Netty allows but does not promise. `SmallRepliesTest` would show if that stopped working.

## Reads that fell behind in a slow spell

In the worst spell of the run at x2, reads were 1,500 and then 2,700 behind, and their p99 was 578 ms against the submissions' 407. In calm times reads are the quicker.
Once entries take over about 55 ms, [a loop kept room for only 6,000 reads a second](refusing-reads.md#slow-entries-are-not-always-overload). Two survivors have 5,000 on each loop at x2, which leaves little to catch up with, and 6,250 at x2.5.
On simulated time, 8,000 a second were 3,678 behind after 2 s of entries that took 90 ms. The limit is now 9,000, and under 800 are.

We guessed that the readers' eight connections had fallen unevenly on a server's two loops, and put one past the limit. The profile then showed the loops within 7% of each other. So the limit can only have slowed that spell's end.

A flood gets that room too. So `read-flood.toml` ran at x0.7 on one server of one core, once with all of these changes and once without. It answered 1,157,000 of the flood's reads against 539,000,
and the submissions' worst p99 was 82 ms against 117. The host was busy, so that shows only that no harm stood out.

**What made the entries slow was not found.** There was no election, long pause, slow sync or TCP timeout, and the servers' CPU fell. It was not clients returning to the dead server: the rig's readers share no code with the Java client, and were as slow.

## Not built

| Option | Why not |
|---|---|
| Followers on the callers' loops | All of `jobs/follow` takes 1.0 point, 0.8 of it on the front. Each loop would read every journal's end, so it would cost more than the hand-off that it saves |
| Our own writer inside Netty's encoder | Netty's builder takes one only without its limits on resets and control frames |
| Our own HTTP/2 | After the above, under 2 points are left to gain |
| Remembering a connection's token | Hashing it is 0.1 point, and the other checks of tokens and rights 0.2 |
| Using a job's own bytes in place of writing them canonically | 0.25 point, for a second way to make a stored digest |
| Skipping a position that another caller has just shown | Under 0.7 point, and the first may have been dropped unchecked from the few that are kept |

## What stands in the way

Each submitter has its own connection, so each answer is a send: about 28 µs in the kernel and 8 in TLS, of which the cipher is under a tenth. A submission allocates about 18 KB, two fifths of it in three copies of its variables.
The changes of thread that are left are those of replication.
