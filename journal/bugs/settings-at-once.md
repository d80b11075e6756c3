# Calls that make pools at the same moment all pass the bound on settings

Found by a reviewer, a model, who tried the fix of [check-1](check-1.md). It is still open.

**How it showed.** With a heap of 4 MiB, 300 `SetPool` calls at once all succeeded. Made one by one, the later ones get 429. A plain submission still worked afterwards.

**Cause.** `MemoryBudget.checkRoomForSettings` reads the board, which has yet to hear of the calls that are on their way.

**Test.** `MemoryShortageTest.poolsThatAreMadeAtOnceAreBoundedToo` is expected to fail.
