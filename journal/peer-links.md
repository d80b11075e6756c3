# Telling a dead peer from a dead connection

## The problem

After a silent partition heals, TCP may wait out a backoff of many seconds before it sends again, so a link must give up on
its connection and call anew. But replication takes a closed connection as a hint to elect at once. If every close were
that hint, a server waking from a pause would find its peers' connections closed and start elections for nothing.

## The design

- The caller sends a heartbeat every 400 ms, and the called answers only if it has heard something. So one timer, at the
  caller, covers a fault in either direction. It calls again after about 2.5 s of silence, counted in its own ticks so that
  its own pause does not count.
- The hint is given only when the peer hung up *and* an immediate new call fails other than by silence. That costs one round trip.
- Frames are cut by our own small decoder rather than Netty's, which gathers a large message in a growing buffer before
  we could copy it out. Each byte is copied once each way, and carries a CRC32C, as TCP's checksum is weak.

| Loopback, one link, 3 s a run on a busy VM | MB/s | CPU seconds for each GB, both ends |
|---|---|---|
| Plain, 64 KiB messages | 2,300 to 3,500 | 0.6 to 1.0 |
| Plain, 1 KiB | 2,000 | 1.1 |
| TLS, 64 KiB | 1,300 to 1,600 | 1.3 to 1.9 |
| TLS, 1 KiB | 1,100 | 1.8 |

## What went wrong

The first version noticed silence and then never closed the connection: Netty refuses a void promise for `close`, and
the exception vanished inside a timer. Only the test with a relay that swallows bytes showed it.
