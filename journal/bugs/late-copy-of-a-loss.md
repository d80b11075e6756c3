# A late copy of `remove --lost` took the new server of that name

Found by a tester, a model, who stalled the command's link to one server.

**How it showed.** After `remove c --lost` and `cluster add` of a new c, the first call's copy arrived. The new c was never admitted, and the cluster was "healthy" on two servers.

**Cause.** A loss must work with no directory, which is where receipts are kept, so its key was ignored.

**Fix.** The receipt is one more entry in the map of losses, which is gossiped and stored whole. So a server that knows of the loss knows of its receipt. Writing it to the directory later would have left a gap if that server died.

**Test.** `OperatorTest.aLateCopyOfALossSparesTheNewServerOfThatName`.

**Cost.** About 25 bytes in every pulse, for good, for each `remove --lost`.
