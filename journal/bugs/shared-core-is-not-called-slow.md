# A server that shares its core is not called slow

Found by the model that [measured the rule for slow servers](../slow-links.md). **Open.** It costs only time.

**How it shows.** One server shares a core with nine busy loops. It keeps its partitions, and the p99 of submissions rises to about 160 ms.

**Cause.** A probe's round trip counts only above 50 ms, so that a server in the next region is not named for good. A call waits at more hops than a probe does.

**Why it stays.** Any bar has a server just below it, whose calls take several times as long. To count each trip's excess over that link's quickest would lower the bar, and was not tried.
It would also name servers on merely busy machines, and each naming moves a third of the load onto the others.

**Test.** `OneSlowServerTest.theOthersTakeOverFromAServerThatSharesItsCore` is expected to fail.
