# A rebuild choked on its own repeats

log-1, found by a model that tested replication and storage.

**How it showed.** With `repair_mib_per_s` at 2, 72 MiB of jobs took 385 MiB and ten times that rate. With the default on a link of 0.8 MiB/s, the rebuild had not ended after ten minutes.

**Cause.** The sender repeated its whole window after each second with no acknowledgement, past the throttle. But the receiver throttles by holding acknowledgements back, and on a narrow link the repeats queued ahead of new chunks.

**Fix.** As for log entries, nothing is repeated on a timer. A small question follows the chunks on their stream, and only a gap that it finds is sent again. That alone still let 4.3 MiB/s through at first, since each of six transfers began with a window of 2 MiB. A window is now a quarter second of the rate.

**Cost.** A lost chunk is repeated one round trip later. The peers' protocol has two more fields.

**Test.** `RebuildTrafficTest`.
