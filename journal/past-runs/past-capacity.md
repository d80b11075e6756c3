# Servers of 2 cores, before and after saves stopped giving way first

`release-day-short.toml` with TLS, on three servers of 2 cores, with four more for the rig. Other work kept the rest of the host busy. [The decision](../who-gives-way.md) has the runs on one core.
No run had a violation, or lost a healthy lease. Counts include the warm-up, and percentiles do not.

## In turn

| Code | Scale | Gates missed | Jobs refused | Accepted a second, one server dead | Submit p50; worst p99; longest, ms | Reads refused; unanswered | Checkpoint p99; longest, s | Goodput, % | Longest requeue, s | Rig kept up |
|---|---|---|---|---|---|---|---|---|---|---|
| bdef77ef | 1 | 6 | 321 | 5,044 | 68; 490; 4,272 | 212,907; 0 | 38.6; 58 | 97.31 | 37 | No |
| 870c78ec | 1 | 4 | 332 | 4,984 | 37; 473; 973 | 108,715; 0 | 7.7; 14 | 97.32 | 35 | No |
| bdef77ef | 1 | 4 | 1,115 | 4,997 | 59; 483; 1,241 | 106,865; 0 | 10.5; 22 | 97.40 | 33 | Yes |
| 870c78ec | 1 | 4 | 546 | 5,001 | 25; 454; 1,049 | 86,284; 0 | 6.6; 13 | 97.42 | 34 | Yes |
| bdef77ef | 1 | 4 | 139 | 5,007 | 55; 538; 1,163 | 137,414; 0 | 11.5; 23 | 97.39 | 37 | No |
| 870c78ec | 1 | 3 | 0 | 4,993 | 29; 648; 1,358 | 45,543; 0 | 5.9; 12 | 97.40 | 34 | Yes |
| bdef77ef | 0.4 | 0 | 0 | 1,999 | 11; 52; 749 | 360; 0 | 5.2; 10 | 97.38 | 35 | Yes |
| 870c78ec | 0.4 | 0 | 0 | 1,999 | 11; 59; 743 | 0; 0 | 5.2; 11 | 97.38 | 35 | Yes |
| bdef77ef | 0.4 | 0 | 0 | 1,998 | 11; 47; 693 | 0; 0 | 5.3; 10 | 97.37 | 35 | Yes |
| 870c78ec | 0.4 | 0 | 0 | 1,999 | 11; 41; 705 | 1,258; 0 | 5.3; 10 | 97.40 | 35 | Yes |

The new code was 954013a3 with the launcher of 870c78ec. Its third run at scale 1 came last of all, and those at 0.4 skipped the drain. Every job was accepted in the end.

This host bore scale 1 far better than the one on which 1bbee789 refused 72,000 to 81,000 jobs, took 66 to 80 s over checkpoints, and left 37,000 to 61,000 reads unanswered. So these runs do not show that such an overload is mended.

After the leader's silent death, no submission took over 749 ms at scale 0.4. At scale 1 the new code's longest took 973 to 1,358.

## Earlier single runs

These were not in turn, and the host's speed varied. All the new code here [compiled ahead](../cold-start.md#compiling-ahead), which was then removed.

| Code | Scale | Gates missed | Jobs refused | Accepted a second, one server dead | Submit p50; worst p99; longest, ms | Reads refused; unanswered | Checkpoint p99; longest, s | Goodput, % | Longest requeue, s | Rig kept up |
|---|---|---|---|---|---|---|---|---|---|---|
| bdef77ef, profiled | 1 | 4 | 422 | 5,004 | 48; 484; 1,031 | 171,092; 0 | 9.6; 23 | 97.40 | 35 | Yes |
| bdef77ef, on shared cores | 1 | 6 | 1,353 | 5,021 | 78; 696; 1,655 | 199,466; 3,200 | 46.5; 71 | 97.22 | 39 | No |
| New, on a busy host | 1 | 10 | 847 | 5,036 | 129; 4,503; 9,394 | 439,584; 469 | 16.8; 37 | 97.19 | 68 | No |
| New, its training having failed | 1 | 9 | 45,629 | 4,981 | 86; 4,871; 9,190 | 614,144; 14,584 | 12.5; 26 | 97.25 | 52 | No |
| New | 1 | 3 | 107 | 5,007 | 33; 430; 1,132 | 68,447; 0 | 9.1; 14 | 97.37 | 35 | Yes |
| 954013a3 | 1 | 3 | 0 | 5,006 | 35; 452; 1,052 | 60,233; 0 | 5.8; 12 | 97.43 | 33 | Yes |

In the run with 68 s, the rig's polls of orphans timed out, so it gave no verdict on that promise. In the one with 52 s, the servers' own counters had all orphans requeued after about 33 s.
