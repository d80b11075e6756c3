# A held-up copy of `store set` undid a later one

Found by a model that tested the clients (clients-7).

**How it showed.** The cluster was back on the earlier store, with no further call.

**Cause.** The request had no key.

**Fix.** It has one, which both clients fill in, and the directory keeps a receipt.

**Tests.** `KeepingTest.aLateCopyOfAChangeOfStoreUndoesNoLaterOne`.
