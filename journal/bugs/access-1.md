# One connection with no token killed a server

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A client that asked and never read filled the heap: with unknown methods in frames, with pipelined health checks, or with HTTP/2 streams whose window was 0.

**Cause.** Only calls that had been let in were charged. Health, the dashboard, 404s, 401s and the protocols' own replies passed every bound, and the bound on unread errors was for each connection.

**Fix.** After each kilobyte of input a connection is weighed below the routes: its open HTTP requests, its unwritten frames and bytes, less what budgets already cover.
Each event loop bounds the sum, apart for connections with and without a valid token, and closes the heaviest. Counting in a decorator was rejected, since Armeria answers `OPTIONS *` without one.

More ways were found, and closed:

- Armeria gathered the body of a request for a dashboard file without limit. What is no call now has limits of 10 KiB and a minute.
- Netty's HTTP/2 handler went on reading a paused connection, and all of it was held.
- The body of a refused JSON call was kept until the refusal was taken. It is now read away. And since one byte of an unread body keeps its whole buffer, a stranger is charged all that it sends while it is owed an answer.
- A stranger could send megabytes while its token was looked up. It is now paused meanwhile.
- Armeria leaked a buffer whenever a caller left amid a streamed file, as the new tests showed. The dashboard is now served from memory.
- Connections with no token were bounded only by open files. Now the heap bounds them too, and at either limit the oldest makes way.

**Test.** `BadCallersTest`.

**Cost.** A client with a token that leaves thousands of refusals unread is closed sooner on a small heap. A connection that has shown no valid token waits for each look-up, so a thousand calls on it with unknown tokens take about 15 s to be refused. A body of over 10 KiB sent to a path that is no call may get 413, not 404.
A connection that has shown a token is not charged such buffers: for a path that is no call, only the limits of 10 KiB of body and a minute bound them.
