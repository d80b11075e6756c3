# Nothing was collected while one server lacked the store

keeper-12, found by a model that tested the store.

**How it showed.** The server that led partition 0 lost its mount. A deleted sweep's files stayed, though two servers reached the store.

**Cause.** Only that leader collected.

**Fix.** After a failure it has all servers try the store, and asks one that can to stand in (`CollectorDuty`). Any number may sweep at once.

**Test.** `CollectorTest.garbageGoesThoughTheCollectorsServerAloneLacksTheStore`.
