# The manual did not say that a failed write to the store stops the server

Found by a tester, a model, who made syncs of the store's files fail.

**How it showed.** With EIO or EDQUOT the server logged the error and exited with 70, and each start exited with 2 while it lasted. operations.md said only that the status gives the error, which holds for the log.

**Cause.** RocksDB takes no more writes after any such error but a full disk, until it is opened again. Opening it writes too.

**Fix.** The manual now says so. Stopping is right: the log has all that the store lacks, and a failed sync cannot be trusted when repeated. With either error on a lone server, every acknowledged job was there afterwards.

**Test.** None, as the program is unchanged.
