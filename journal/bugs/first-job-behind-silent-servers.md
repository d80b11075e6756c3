# A new machine's first job takes over a second behind silent servers

Found by the rig, [with a zone lost](../nine-servers.md). **Open.**

**Cause.** A new worker tries servers in turn, and gives each of the first third half a second. Two silent ones in a row use up the second.

**Why it stays.** A shorter wait would pass over sound servers, since one in another region takes 400 ms to answer.

**Left to try.** Dial the next server while the first is still silent. It was not built. A worker's renewals and its calls for files rest on its having one stream, and the gain is half a second for each silent server, once in a machine's life.

**Test.** `FailoverTest.everyNewMachineHasWorkWithinASecondThoughTwoServersAreSilent`, which is expected to fail.
