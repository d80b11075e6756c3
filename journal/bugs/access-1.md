# One connection with no token killed a server

**How it showed.** A client that asked and never read filled the heap: with unknown methods in frames, with pipelined health checks, or with HTTP/2 streams whose window was 0.

**Cause.** Only calls that had been let in were charged. Health, the dashboard, 404s, 401s and the protocols' own replies passed every bound, and the bound on unread errors was for each connection.

**Fix.** After each kilobyte of input a connection is weighed below the routes: its open HTTP requests, its unwritten frames and bytes, less what budgets already cover.
Each event loop bounds the sum, apart for connections with and without a valid token, and closes the heaviest. Counting in a decorator was rejected, since Armeria answers `OPTIONS *` without one.

Five more ways were found by reading, and closed:

- Armeria gathered the body of a request for a dashboard file without limit. What is no call now has limits of 10 KiB and a minute.
- Netty's HTTP/2 handler went on reading a paused connection, and all of it was held.
- A stranger could send megabytes while its token was looked up. It is now paused meanwhile.
- Armeria leaked a buffer whenever a caller left amid a streamed file, as the new tests showed. The dashboard is now served from memory.
- Connections with no token were bounded only by open files. Now the heap bounds them too, and at either limit the oldest makes way.

**Test.** `BadCallersTest`.

**Cost.** A client with a token that leaves thousands of refusals unread is closed sooner on a small heap. A body of over 10 KiB sent to a path that is no call may get 413, not 404.
