# A restored cluster's backup pinned nothing once the original had moved its store

admin-2, found by a model that tested the operator's tools.

**How it showed.** The original moved from A to B. A cluster that had been restored beside it was backed up, with no warning. The original then deleted files that this backup named.

**Cause.** The pin went to A, where the restored cluster believed the files to be, and the original's collector reads only B.

**Fix.** The restored cluster writes its pin, and then looks for [the note](copy-of-a-copy-gives-up-a-store.md) that a move leaves behind. If that is there, the backup warns, and says to set the new store.
A pin that came before the note goes to B with the move's second copy. Until then nothing is lost, since nothing is deleted in A.
A note names its location and its writer. So its copy in B says nothing of B, and the move of another restored cluster says nothing of the original. A move back removes it.

**What is left.** A store that was away at every `store set` of the move has no note. The second copy of a move back brings the note back, and backups warn needlessly until the third step.

**Tests.** The last four of `MovesTest`.

**Cost.** A restored cluster's backup makes three more requests for each of its original's places.
