# Going back to an emptied store gave up the one that had its objects

keeper-11, found by a model that tested the store. No release had it.

**How it showed.** The store was moved from A to B, and A was emptied. After `store set A --only`, all that was first stored in A counted as missing, and jobs failed unrun.

**Cause.** A place counted as copied if its marker was in the new store, and setting A writes that very marker.

**Fix.** A store that is still there counts as copied only if the new one has the markers of all its places.

**Test.** `KeepingTest.goingBackToAnEmptiedStoreGivesUpNothingThatWasNotCopiedBack`.
