# `cluster add` took any conflict as proof that a server was listed

Found by a tester, a model, who read the fix of [add-at-a-cut-off-server](add-at-a-cut-off-server.md). It was shown against a stand-in for the servers.

**Cause.** For a server that the status lists, the command adds it again, and took every 409 to mean that the cluster has it. If that status was stale, and another server had since taken
the address, it said "is listed" and exited with 0.

**Fix.** Only the refusal of that name confirms it. Any other is the command's error.

**Test.** `ClusterAddTest`.

**Cost.** None.
