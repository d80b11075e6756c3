# After a copy of the store, pinned objects were deleted

Found by two models, which tested the store and the operator's tools (store-3, admin-2).

**How it showed.** The store was copied as the manual said. `squall store` still listed the pin, and a restored cluster had none of its files.

**Cause.** A pin holds what is older than its marker. A copy gives every object a new time, and the small marker arrives first.

**Fix.** A marker has a seal beside it, with the time that it was given. If the two differ, the store was copied, and the mark holds for a week past the marker's new time. In a place that `store set` has moved, it holds everything, since a second pass of the copy may come at any time and nothing new is written there.

**What failed.** We weighed keeping the times in the cluster's setting. That does nothing for the marks of branches, or for those that another cluster writes.

**Tests.** `KeepingTest.aPinHoldsThoughACopyGaveEveryObjectANewTime`, and the seeded `whatAJobOrAPinnedBackupNames…`, which draws copies, moves, backups and deletes together.

**Cost.** Marks of earlier releases have no seal, and are made anew, so they hold more once. A copy into the same place makes earlier pins keep a week's garbage.
