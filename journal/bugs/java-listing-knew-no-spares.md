# A Java client could not list a large sweep once its servers had been replaced

Found by a model that tested the clients (clients-1).

**How it showed.** Other calls worked, but `list` tried only the three dead addresses.

**Cause.** Later pages go over connections of their own, and each kept its own list of the cluster's servers.

**Fix.** All connections of a client share one list.

**Test.** `FailoverTest.aDownloadGoesOnAtAServerThatTheClientHasOnlyLearnedOf`.

**Cost.** None.
