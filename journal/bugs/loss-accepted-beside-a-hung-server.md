# A loss is accepted beside a hung server that has the entries

Found by a tester, a model, who put two disks of three back from old copies while the third server's replicas hung. Open: it is a gap in the fix of [t-core-5](t-core-5.md).

**How it shows.** The hung server still sends pulses, so `cluster trust --accept-loss` succeeds for the other two. Nothing serves until the hung one is stopped. Then they serve their old history,
and it exits with 70 at every start: "leader b lacks committed entry 13 of group 0".

**Cause.** `Trust` asks only whether every server is reachable, and only once. `Replica.trustDisk` gives the entries up though its poll still waits for that server, and `RestartPoll` passes over it once it is out of reach.

**What is left to try.** Accept a loss only once every member that is not declared lost has answered that poll.

**To avoid it.** Restart a server that hangs before you accept a loss. It then gives the entries back.

**Test.** `OldDisksTest.noLossIsAcceptedWhile…` is expected to fail. It goes as far as an old copy that leads; the exit was seen only on real processes.
