# What the fixes after 0.4.0 cost under load

`bench/overload.py`, on a shared host of 32 cores, with three runs of each commit in turn. The host was short of processors in the first run of 7a0e92a5 and the second of c3f9f85a.

| | 7a0e92a5 at 0.4 | c3f9f85a at 0.4 | 7a0e92a5 at 1 | c3f9f85a at 1 |
|---|---|---|---|---|
| Healthy leases lost | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Violations, or no verdict | 0; 0; 0 | 0; 0; 0 | No verdict; 0; 0 | 0; 0; 0 |
| Single jobs accepted | All | All | All | All; 94%; all |
| Jobs refused at least once | 15,256; 2,686; 6,730 | 7,832; 9,079; 10,531 | 208,458; 35,285; 91,247 | 54,481; 213,747; 86,900 |
| Median submission, ms | 18; 13; 16 | 13; 23; 14 | 363; 66; 142 | 71; 657; 133 |
| Longest submission, s | | | 28; 8; 2 | 11; 67; 17 |
| Reads unanswered | 0; 0; 0 | 0; 0; 0 | 25,824; 0; 69,642 | 36,082; 303,726; 41,780 |
| Checkpoint p99, s | 6.0; 5.8; 5.8 | 5.1; 5.5; 5.4 | 23.8; 18.9; 14.8 | 9.6; 23.1; 13.5 |
| Longest requeue as the rig saw it, s | 35; 33; 33 | 33; 35; 33 | 71; 40; 58 | 41; 60; 60 |

The host's CPU time was the same within its spread: 0.98 of 7a0e92a5's at the median. At scale 1, callers fare worse at their worst. That is probably the price of [workers' greater share](../bugs/workers-wait-to-get-in.md) after a server's death.

An earlier comparison, of 236a5b4f, lost no lease either, and had the same CPU time. At scale 1 it left 131, 743 and 4,577 reads unanswered, against 14,673, 0 and 6,791. One of its runs saw a requeue only after 60.4 s, before the rig [could judge that](../bugs/rig-sees-requeues-late.md).

## With the leases' secrets and the bars on sweeps

The same comparison, on the code of 71c0a9af without 83a8781f and 97ed7b62. Only small fixes came later. The host was short of processors for 111 s and 409 s in the first and third run of 7a0e92a5, and for 2,275 s in the second of the newer code, where the rig itself fell behind.

| | 7a0e92a5 at 0.4 | Newer at 0.4 | 7a0e92a5 at 1 | Newer at 1 |
|---|---|---|---|---|
| Healthy leases lost, or violations | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Single jobs accepted | All | All | All | All; 22%; all |
| Jobs refused at least once | 15,281; 11,301; 18,789 | 22,668; 56,694; 14,091 | 183,351; 49,202; 97,775 | 61,285; 679,163; 101,095 |
| Median submission, ms | 16; 13; 17 | 14; 342; 14 | 281; 70; 191 | 103; 44,575; 115 |
| Reads unanswered | 0; 0; 0 | 0; 0; 0 | 45,259; 1,455; 80,223 | 1,404; 495,517; 34,874 |
| Checkpoint p99, s | 5.4; 5.2; 5.2 | 5.4; 25.4; 5.3 | 20.9; 20.0; 24.7 | 9.8; 31.0; 9.8 |
| Longest requeue as the rig saw it, s | 33; 33; 35 | 33; 38; 35 | 58; 40; 56 | 44; 40; 59.8 |

In the two sound runs, the servers' CPU time was within the spread of 7a0e92a5's. No run of 7a0e92a5 met a host as busy as the worst, so it is unknown how it would fare there.

## With the fixes up to acf82f79

The same comparison, on acf82f79. The host was short of processors for 223 s, 38 s and 15 s in the runs of 7a0e92a5, and for 41 s, 2 s and 2 s in those of the newer code, which thus had the calmer host. The rig kept up in all.

| | 7a0e92a5 at 0.4 | Newer at 0.4 | 7a0e92a5 at 1 | Newer at 1 |
|---|---|---|---|---|
| Healthy leases lost, or violations | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Single jobs accepted | All | All | All | 99.1%; all; all |
| Jobs refused at least once | 18,092; 6,752; 2,019 | 12,912; 8,182; 8,709 | 257,994; 50,838; 51,922 | 184,019; 68,840; 69,780 |
| Median submission, ms | 19; 14; 13 | 17; 14; 13 | 622; 104; 72 | 565; 108; 102 |
| Submission p99, s | | | 31.8; 2.4; 0.8 | 39.0; 10.1; 7.2 |
| Longest submission, s | | | 69; 9; 6 | 67; 15; 18 |
| Reads unanswered | 0; 0; 0 | 0; 0; 0 | 40,780; 24,210; 22,615 | 153,679; 40,230; 12,242 |
| Checkpoint p99, s | 5.5; 5.3; 5.2 | 5.4; 5.4; 5.1 | 29.7; 15.4; 11.7 | 20.6; 11.2; 19.1 |
| Longest requeue as the rig saw it, s | 33; 35; 33 | 33; 33; 35 | 59.5; 53; 55 | 59.98; 41; 50 |
| Goodput, % | 97.4; 97.4; 97.4 | 97.4; 97.4; 97.4 | 94.9; 97.3; 97.4 | 97.3; 97.4; 97.4 |
| Gates missed | 2; 1; 1 | 1; 2; 1 | 9; 9; 8 | 9; 8; 9 |
| Refused jobs that the gate counts | | | 110,105; 4,138; 87 | 113,326; 31,332; 24,298 |

The host's CPU time was the same: 3,169 s, 2,887 s and 2,896 s, against 3,156 s, 2,917 s and 2,920 s for 7a0e92a5. A run took 2% longer at the median. At scale 1, in the two calmer runs of each, the newer code refused a third more jobs, and its slowest submissions took longer.
