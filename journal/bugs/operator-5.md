Found by the models that searched 0.2.0 for bugs.

Restored founders whose folders were copied without `store/` founded empty partitions, and served as a healthy cluster with no jobs.

The founding record now says that it was restored. Such a founder that lacks its store, or a partition in it, counts as damaged: it is
rebuilt if the others are whole, the cluster waits if most are like it, and a single server refuses to start. The message says to copy the
whole folder again.

Test: `DamageTest.restoredFoundersThatLackTheirStateDoNotServe`.

Cost: `identity` gains a field. Folders that an earlier release restored and never started do not have it.
