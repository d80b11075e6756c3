Found by the models that searched 0.2.0 for bugs.

One call of a server's store hung while its log still synced. Its replicas stopped applying once their buffers were full, and it went on
leading them.

Fitness watched only the log. A server is now also unfit once a replica has been unable to apply for 2 s for want of a save, or one write or
flush of the store has not ended in 15 s. The first keeps partitions serving; the second catches an idle server, whose log could not be
trimmed. One short limit on any step would have made every server unfit during long flushes under load. The status names the server.

Tests: `HungStoreTest` and `DiskTest.anIdleServerWhoseStoreHangsHandsOverAndIsNamed`, with `SimDisk.setHungLoop`.

Cost: such a server is handed nothing for 10 s after it recovers.

A read that hangs on a replica loop also left calls to that server unanswered, since their time limits run on that loop. After 5 s new calls
are now refused and the status names the server (`DiskTest.aServerWhoseReplicasHangRefusesCallsAndIsNamed`). Calls that came in those first
seconds still wait for the caller's own deadline.
