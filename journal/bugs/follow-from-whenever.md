# A follower from now missed jobs if its first call had to wait

Found by a tester, a model, who started 24 followers while two servers were paused for 3 s. Sixteen never got a job that was submitted after `follow` had returned.

**Cause.** A call with `fromNow` has no place until a partition answers. If it got no turn in time, it returned a cursor that still meant "from now", whenever that was next used.

**Fix.** Such a call gets 429, and both clients repeat it.

**Test.** `FollowTest.aCallFromNowThatGetsNoTurnIsGivenNoCursorThatMeansWheneverItIsUsed`.

**Cost.** On a crowded server `follow` returns later.
