# Small servers, after the flat path

One 32-core VM, with TLS and the short scenario files. Old and new ran in turn, on several hosts. *Waited* is how long the VM's cores waited for their host's.

## Three servers of 4 cores

| Scenario | Commit | Waited, core-s | Submit; read p99, worst 10 s, ms | Checkpoint p99, s | Garbage, MB/s | Jobs refused, warm-up included | Gates |
|---|---|---|---|---|---|---|---|
| `release-day` x1 | 0.3.0 | 3 | 110,020; 2,075 | 29 | 1,237 | 747,720 | Missed |
| | 0.3.0 | 1,660 | 110,080; 6,167 | 94 | 598 | 1,088,233 | Missed |
| | 16a209cb | 2 | 70; 51 | 5.5 | 355 | 17,835 | Met |
| | 16a209cb | 545 | 215; 143 | 5.3 | 359 | 33,494 | Missed |
| | 8f050573, the same servers | 19 | 643; 981 | 5.2 | 357 | 9,140 | Missed |
| | d0dbdcf0 | 14 | 149; 118 | 5.4 | 323 | 14,316 | Missed |
| `release-day` x2 | 8f050573 | 50 | 12,975; 6,099 | 16 | 687 | 253,047 | Missed |
| | d0dbdcf0 | 6 | 355; 4,683 | 5.2 | 630 | 65,137 | Missed |
| `zone-squeeze` x2 | 0.3.0 | 323 | 623; 1,089 | 27 | 1,077 | 0 | Missed |
| | 16a209cb | 74 | 78; 53 | 24 | 306 | 3,120 | Missed |
| `zone-squeeze` x3 | 8f050573 | 654 | 11,231; 6,095 | 75 | 354 | 348,889 | Missed |
| | d0dbdcf0 | 59 | 528; 1,079 | 31 | 426 | 98,479 | Missed |

| Three runs of 2da8cd9d | `release-day` at 1 | `zone-squeeze` at 2 |
|---|---|---|
| Gates | All met in each | **One missed in each** |
| Median submission | 13 ms | 34 ms |
| Submit p99, worst 10 s | 61; 45; 49 ms | 99; **102; 141 ms** |
| Read p99, worst 10 s | 41; 36; 37 ms | 65; 76; 94 ms |
| Checkpoint p99 | 5.3; 5.2; 5.2 s | **6.3**; 5.4; 5.1 s |
| A server's cores after warm-up; its garbage | 2.2 to 2.8; 310 MB/s | 1.4 to 2.1; 270 MB/s |
| Jobs refused during warm-up, which no gate counts | **17,186; 5,991; 10,160** | 0 |

The VM waited 44, 14 and 14 core-s for each pair of those. [The whole files](capacity-of-0.4.0.md) came later.

We took the rig for the limit at x3. On a quieter host it kept up, with its busiest thread at 48%. Nor did stalls of seconds come from the disk, whose longest sync was 123 ms.

## Three servers of 2 cores

`bench/overload.py`, two runs of each. The VM waited 95 and 12 core-s under 8f050573, and 59 and 64 under 1bbee789.

| | 8f050573, x0.4 | 1bbee789, x0.4 | 8f050573, x1 | 1bbee789, x1 |
|---|---|---|---|---|
| Single jobs accepted | All | All | 652,757; 832,948 | All 850,778 |
| Jobs refused | 31,287; 10,395 | 8,103; 8,399 | 548,884; 291,451 | 72,383; 80,562 |
| Submit p50, ms | 35; 30 | 32; 32 | 2,549; 693 | 81; 90 |
| Reads unanswered | 53,249; 25,656 | 0; 0 | 419,628; 281,382 | 37,354; 61,412 |
| Checkpoint p99, s | 6.3; 5.3 | 5.5; 5.6 | 52; 28 | **66; 80** |
| Goodput, % | 97.4 | 97.4 | 92.5; 97.3 | 96.2; 94.9 |
| Longest requeue, s | 35; 34 | 33; 33 | 66; 76 | 39; 55 |
| Gates missed | 5; 1 | 1; 0 | 10; 9 | 7; 10 |
| Violations and troubles, which were not told apart | 0 | 0 | 1; 1 | 0 |

## Nine servers of 2 cores

One run of 1bbee789, with `release-day` at x2, was past capacity: the submit p99 was 11.6 s, and goodput 94.9%. The VM waited 197 core-s, and the rig fell behind.
Before the faults the nine used 15 cores, where three larger servers had used 10 on another host.
