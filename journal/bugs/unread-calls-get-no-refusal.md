# Past capacity, reads time out with no 429

inherited-57. Admitted in the manual, and seen by models that ran the rig past capacity, where up to 405,000 reads failed with no refusal. **Open.**

**How it shows.** On one simulated loop, a connection sends 15 times what the partitions can do. Its calls wait up to 7 s of the test's 8, and most are still in the socket at the end.

**Cause.** A connection with many calls waiting is left unread, since to refuse each would take the time that others' calls need.

**Left to try.** Refuse a call before parsing it. There was no time for it. A cold cluster's refusals do come with a hint, and so keep the promise.

**Test.** `LastingOverloadTest.eachReadOfAFloodIsAnsweredOrRefusedInTheStatedTime`, which is expected to fail.
