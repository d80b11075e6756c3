# A worker's first scout went to its own silent server

Found by a model that looked into why the longest checkpoint had gone from 9.5 to 12.8 s with [the fix for slow servers](../being-slow-cancels-nothing.md). That fix caused it, and it was never released.

**How it showed.** After a server's silent death, some of its workers took 8 s to reach another, and not 4. Their saves waited as long, and their leases had 4 s less to spare.

**Cause.** A scout avoids the server that was tried last. A new machine tries a second server if the first takes over 300 ms, as in a cold start, and may stay with that one.
Only the first was noted as tried. So with three servers, half of such machines later sent their first scout to their own.

**Fix.** When scouting begins, the worker's own server counts as the one tried last.

**Test.** The worker's `FirstScoutTest`. Without the fix, 9 of its 100 machines open a stream to the silent server.
