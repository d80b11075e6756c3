# A cancelled JSON call over HTTP/2 was never freed

Found by the models that searched 0.2.0 for bugs.

**How it showed.** About a hundred cancelled calls that had each declared 8 MB ended a server.

**Cause.** Each call listened for its connection's closing, and only an answer removed the listener, which held the body.

**Fix.** However an exchange ends, it lets go of its body and its listener.

**Test.** `BadCallersTest.aCancelledJsonCallIsLetGoOfWhileItsConnectionStaysOpen` counts the exchanges that are still reachable.

**Cost.** None.
