# Checkpoints stay in the log

## The problem

Checkpoints are 90% of the bytes that the full load brings: 33 MB a second, to disks that take 75 to 180 MB/s. Each arrives in a
log entry, and most are replaced 30 s later. Writing each to the store as well is simpler: the saved state never points
into the log. Leaving it in the log saves that write, but the few that outlive their entry must be copied before the log is cut.

## Both sides

The write-through side is commit 4200d66. Each accepted checkpoint becomes a value in RocksDB's blob files. To be fair to it,
a partition buffers 16 MiB before a save instead of 4, so short-lived checkpoints die in memory and leases are saved less often.
Both sides were measured on commit 2c60e53, before saves left the replica's loop. The runs alternated, without TLS and with
heaps of 3 GiB. Bytes written are `write_bytes` of `/proc/PID/io`.

`zone-squeeze.toml` ran at scale 0.15 for 145 to 150 s, with the zone lost at 70 s and a server killed and restarted near the end.
Three servers had 4 cores to themselves, and shared a busy disk.

| Three runs each | In the log (chosen) | Through to blob files |
|---|---|---|
| MB/s written by a server, while its log took 4.9 | 8.0; 8.2; 8.0 | 15.7; 14.8; 14.9 |
| Bytes written for each byte of checkpoint, whole run | 1.75; 1.79; 1.74 | 2.62; 2.45; 2.41 |
| Disk at the end, MiB | 480; 491; 483 | 781; 675; 696 |
| Cores, all servers | 1.41; 1.28; 1.52 | 1.51; 1.47; 1.47 |
| Peak resident, MiB | 1,446; 1,737; 1,805 | 1,586; 1,633; 1,606 |
| Submissions' p99, ms | 62; 39; 71 | 78; 122; 102 |
| Restart, s | 6.8; 5.6; 7.1 | 7.8; 7.3; 8.6 |

`rig bench --checkpoints 4` gave the servers 8 cores, and measured for 10 s.

| Three runs each | In the log | Through to blob files |
|---|---|---|
| Lifecycles a second | 69,589; 69,971; 73,434 | 59,697; 63,027; 66,389 |
| CPU seconds for 1,000 | 0.099; 0.096; 0.093 | 0.117; 0.110; 0.105 |
| Bytes written for each byte received | 1.10; 1.10; 1.10 | 1.13; 1.13; 1.13 |

## Why the log

Once the log is being cut, writing through takes 3.0 bytes for each byte logged, against 1.6. It gains nothing that we could
measure: memory is about the same, and restarts and the benchmark are slower.

## What surprised us

- The benchmark shows hardly any difference in bytes. Its jobs end within a second, so their checkpoints are deleted in the buffer and
  never reach RocksDB. Only jobs of a realistic length show the cost.
- We expected the log's side to be near 1, and it is so only at saturation. The likely cause is that each small sync writes its
  last page again; we did not separate that from the saves.

## How much log that takes

At five times the full load a server logs 200 MB/s. A cap of 8 GiB, trimmed to 45%, kept 19 s, so every checkpoint was copied to the store
shortly before it was replaced. At three times the load the store's threads already took 11% of the CPU.

| Seconds kept at 200 MB/s, by arithmetic | 32 GiB of room | 17 GB |
|---|---|---|
| 8 GiB or a quarter of the disk, trimmed to 45% | 19 | 19 |
| 16 GiB or two thirds of the room, trimmed to half | 43 | 28 |
| **The same, trimmed to 70%** | 60 | 40 |

A share of the whole disk says nothing of the room, so the cap now follows the room. The last third is for the store, which in the worst round is given
all that is trimmed. Rounds near the cap are more frequent, but their saves replace those that were due anyway. The cap is no higher
because a start reads the whole log.
