# `down` missed a server or stopped another folder's, and `data` had no default

Found by the models that searched 0.2.0 for bugs.

`down` knew a server only by the exact words that `up` had used. It now also resolves the `--config` of any running server against that process's folder. A server that has its file from `SQUALL_CONFIG` is still not found.

The `cluster.json` in a copy of a folder names the original's processes. While the original exists, its paths are now read as the copy's.

`data` defaults to the folder beside the file, as the manual says.

Tests: `LocalFolderTest.downStopsItsOwnServerHoweverItWasStartedAndNoOtherFolders` and `ClusterFolderTest`. No cost.
