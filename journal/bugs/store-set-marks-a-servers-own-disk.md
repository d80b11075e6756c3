# `store set` acted before it knew that the store was the right one

keeper-2 and keeper-3. Found by a model that tested the store.

**How it showed.** A repeated `store set` reached a server that lacked the mount. That server marked its own disk as the store, and then gave 404 for objects that existed.
And once the default store had been moved and removed, `squall up` gave up the uploads to the new one, so a failure lost its files. Release 0.4.0 had only the first.

**Cause.** The asked server alone decided that a store was emptied, and marked it, before the others' trial and before it knew whether an offer was wanted. The others looked for any marker. And an emptied place gave up the uploads of the current one, whichever that was.

**Fix.** An unwanted offer only reads. Every server must then find a marker that this call wrote, before anything else is marked or given up. A store is gone only if no server finds it. An emptied place gives up no later turn.

**Tests.** `KeepingTest.aServerThatLacksTheMountTakesNotItsOwnDiskForTheStore`, and the two after it.

**Cost.** Two more requests for each `store set`.
