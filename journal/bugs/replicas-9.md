Found by the models that searched 0.2.0 for bugs.

A follower with a full disk grew its heap by all that the others wrote, until it died.

The leader measured its window in entries that it still had, so each trim opened it again. `Feed` now remembers the running total at the
window's start. A new leader also opens a new window, so a follower whose log has been stalled for a second with 64 MiB waiting takes no
entries, and one whose store is full or hung takes no chunks of snapshots.

Tests: `DiskTest.aFollowerWithAFullDiskIsSentOneWindowHoweverOftenTheLeaderTrims` and
`aFollowerThatCannotWriteTakesNoMoreHoweverOftenItIsSentAnew`.

Cost: none.
