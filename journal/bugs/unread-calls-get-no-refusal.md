# Past capacity, reads time out with no 429

inherited-57. Admitted in the manual, and seen by models that ran the rig past capacity, where up to 405,000 reads failed with no refusal. **Open.**

**How it shows.** On one simulated loop, a connection sends 15 times what the partitions can do. Its calls wait up to 7 s of the test's 8, and most are still in the socket at the end.

**Cause.** A connection with many calls waiting is left unread, since to refuse each would take the time that others' calls need.

**Why it stays.** A loop refuses up to 10,000 such reads a second. A cheaper refusal would only raise that figure, since a caller can always send more than a server can read. `aFloodOfReadsIsMostlyLeftUnread` asks for the opposite at the same rate for each connection, to keep the loop for submissions. A cold cluster's refusals do come with a hint, and so keep the promise.

**Test.** `LastingOverloadTest.eachReadOfAFloodIsAnsweredOrRefusedInTheStatedTime`, which is expected to fail.

**Checked** by a second reader, a model. It stands for a flood of any size: a 429 needs its call to be read, and a server reads at a bounded rate. To close the connection would end those calls sooner, but with no hint, and would cut that caller's changes too.
It is no proof at the test's own 15,000 reads a second. There the limit is a choice, which keeps the loop's time for leases and submissions.
