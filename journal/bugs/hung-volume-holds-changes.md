# A server whose volume hung answered no change

Found by a tester, a model, who made one server's syncs and `statvfs` hang. Submissions and actions at that server got no answer, while the others served.

**Cause.** The server measured its free disk on the loop that checks tokens, and since [access-2](access-2.md) every change waits for that loop.

**Fix.** It takes the figure that the log's upkeep measures on a loop of its own.

**Test.** `HungVolumeTest` in `faults/`.

**Cost.** A disk that fills is noticed up to a quarter of a second later.
