Found by the models that searched 0.2.0 for bugs.

A server started before its volume was mounted. At its stop, RocksDB deleted the volume's table files, which its empty store did not know.

Files were reached by path. `PinnedFolder` now holds the data folder open, and the log, the store, the lock and `identity` are all reached
through `/proc/self/fd`. A running server stays with the folder that it read, and its next start finds the volume untouched. Comparing
inodes on a timer would have left a window.

Test: `RealContractTest.aFolderThatTakesThePlaceOfARunningServersIsLeftAlone`.

Cost: one open file. RocksDB's own `LOG` shows paths under `/proc`; Squall's messages give the folder's name.
