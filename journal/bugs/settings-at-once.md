# Calls that made pools at the same moment all passed the bound on settings

Found by a reviewer, a model, who tried the fix of [check-1](check-1.md).

**How it showed.** With a heap of 4 MiB, 300 `SetPool` calls at once all succeeded, where about 105 fit. Every later pool then got 429.

**Cause.** `MemoryBudget.checkRoomForSettings` reads the board, which has yet to hear of the calls that are on their way.

**Fix.** That of [settings-pile-up](settings-pile-up.md): only 32 settings are on their way at once, so the bound is passed by about that many, or 38 KB in each partition.

**Test.** `MemoryShortageTest.poolsThatAreMadeAtOnceAreBoundedToo`, which failed.
