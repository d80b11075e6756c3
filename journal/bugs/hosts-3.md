Found by the models that searched 0.2.0 for bugs.

With standard error a full pipe, one line of log froze a worker or a server, which then ignored TERM.

Both wrote on the calling thread. Their standard error is now an `ImpatientStream`, which another thread writes. A caller waits up to half a
second for its line, so the last words before a halt need no flush. Once a line is late nobody waits until the reader has caught up. Up to 1
MiB is kept meanwhile, and a line says how much was dropped.

Tests: `ImpatientStreamTest`, and `faults/test_hosts.py` on real pipes.

Cost: one thread, and half a second for one caller each time that the reader stalls. The line about dropped bytes is plain text, also in a
JSON log.
