# A server that shares its core is not called slow

Found by the model that [measured the rule for slow servers](../slow-links.md). It cost only time.

**How it shows.** One server shares a core with nine busy loops. It keeps its partitions, and the p99 of submissions rises to about 160 ms.

**Cause.** A probe's round trip counts only above 50 ms, so that a server in the next region is not named for good. A call waits at more hops than a probe does.

**Fix.** A server now measures its own waits, which distance does not touch, and [stands aside](../stuttering-server.md) while they are far above the others'.

**Test.** `OneSlowServerTest.theOthersTakeOverFromAServerThatSharesItsCore`, and `StutterTest`.
