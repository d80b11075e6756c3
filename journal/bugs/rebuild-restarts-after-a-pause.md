# A rebuild began again after each short pause

limits-6, found by a model that tested the limits.

**How it showed.** The server that took a dead one's replica paused for 2.5 s in every 20. After 151 s and over 100 MiB, a copy of 31 MiB was still not made.

**Cause.** The leader ended a snapshot once its follower had been out of reach for 2 s, and the follower dropped all that it had staged.

**Fix.** It ends only once that follower has also taken nothing for 15 s. The same trial then took 50 s and 31 MiB, against 45 s with no pauses. A change of leader still begins a copy again.

**Cost.** A follower that has died holds a place for a snapshot, and the log behind it, for 15 s.

**Test.** `SnapshotTest.itGoesOnAfterItsFollowerHasPaused`.
