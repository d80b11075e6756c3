# A Java poll with a negative wait hung, and blamed the cluster

Found by a tester, a model, who gave `Follower.poll` the time to a deadline that had passed.

**Cause.** The wait travels without a sign, so the server waited its longest, while the client gave up each attempt at once. A wait of over 24 days threw.

**Fix.** The wait is held between zero and the most that a request can carry.

**Test.** `FollowerTest`.

**Cost.** None.
