# `cluster add` on a full disk blocked its own repeat

Found by a tester, a model, who ran it with the operator's folder on a full disk.

**How it showed.** It left the new server's folder behind, and the repeat was refused: "is taken".

**Cause.** The folder was taken back when the cluster refused the server, but not when writing it failed.

**Fix.** It is taken back then too.

**Test.** `ClusterFolderTest.aServersFolderThatCouldNotBeWrittenDoesNotBlockTheRepeat`.

**Cost.** None.
