# The rebuilt path on three servers of 4 cores

One run of each at 4ec6cde8 or its parent, with TLS, `--server-cpus 0-3/4-7/8-11 --driver-cpus 12-31`. The VM's cores waited long for their host's, so these are
for finding faults, and are no measure of capacity. No promise broke, and no healthy machine lost a lease. They predate the quicker recovery of checkpoints' credit.

| Scenario | Waited, core-s | A server's cores | Worst submit p99 | Checkpoint p99 | Jobs refused, warm-up included | First p99 under 1 s |
|---|---|---|---|---|---|---|
| `release-day-short` x0.7 | 156 | 2.3 | 305 ms | 9.5 s | 4,900 | 31 s |
| x1 | 767 | 2.9 | 4.5 s | 17.7 s | 46,048 | 51 s |
| x1.4 | 401 | 3.3 | 4.7 s | 16.9 s | 31,665 | 46 s |
| `zone-squeeze-short` x2 | 165 | 2.6 | 5.5 s | 58 s | 8,261 | 16 s |
| x3, where the rig fell behind | 419 | 3.0 | 12 s | 105 s | 160,288 | 26 s |

No run met every gate. Two things stand out. [The second was credit](../stalls-under-load.md).

- **The cold start.** Servers take 16 to 51 s to catch up with the load.
- **Stalls every 30 s.** At x2 the p99 rose to 2 to 6 s at 61, 91, 121 and 151 s, and was 50 to 150 ms in most windows between. The release day has them too.
  Leases, checkpoints and the kernel's writeback all have that period. `short-jobs.toml`, which saves no checkpoints, has none.
