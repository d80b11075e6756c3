# A preempting job showed as running and never started

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A job of 4 slots had three victims stopped and counted on one free slot. A later job of 1 slot took that slot, and the first waited for ever.

**Cause.** `Evictions` gave idle room to any waiting job that fitted, and chose no victims for it.

**Fix.** A job takes idle room only if those that were planned before it still fit, once their own victims have gone. So neither waits for the other's save time.

**Test.** `EvictionsTest.aLaterJobDoesNotTakeTheRoom…`.

**Cost.** The later job waits for a victim of its own.
