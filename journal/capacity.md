# Capacity

What three servers of 2 cores carry at 83f0a5ff (*new*), against 2ed85d7a (*old*). Each comparison ran on an otherwise idle VM of 32 AMD EPYC cores,
old and new in turn, three times. Every run is here, in order.

## Past capacity

    bench/overload.py --runs 1 .

This runs `release-day-short.toml` with TLS at x0.2, the old code's capacity, and at x0.5, side by side. In all twelve rehearsals the rig kept up,
no promise broke, and no healthy machine lost a lease.

| x0.5 | Old | New |
|---|---|---|
| Single jobs accepted | 341,245; 310,388; 408,704 | 424,914 each |
| Jobs accepted a second, one server dead | 1,531; 1,650; 2,221 | 2,502; 2,506; 2,499 |
| Jobs refused at least once | 239,883; 280,910; 120,611 | 6,858; 7,834; 14,378 |
| Median submission, ms | 4,115; 11,631; 1,033 | 39; 31; 29 |
| Reads answered | 47,711; 40,325; 207,486 | 732,883; 724,368; 730,905 |
| Reads neither answered nor refused | 28,546; 52,601; 26,739 | 52,198; 60,728; 50,608 |
| Checkpoints' p99, s | 26.9; 42.3; 8.8 | 7.7; 6.3; 5.2 |
| Goodput, % | 97.3; 96.2; 97.3 | 97.4 each |
| Longest requeue, s | 39.7; 41.5; 36.2 | 33.1; 35.1; 35.1 |

| x0.2 | Old | New |
|---|---|---|
| Single jobs accepted | 170,343 each | 170,343 each |
| Jobs accepted a second, one server dead | 1,002; 1,001; 1,001 | 1,000; 1,000; 1,001 |
| Jobs refused at least once | 5,764; 8,553; 4,210 | 3,390; 2,954; 3,371 |
| Median submission, ms | 16; 20; 13 | 26; 25; 24 |
| Reads answered | 298,258; 292,363; 307,389 | 326,032; 318,525; 321,575 |
| Reads neither answered nor refused | 531; 7,494; 3,525 | 3,827; 12,792; 6,328 |
| Checkpoints' p99, s | 6.2; 6.2; 6.3 | 5.2; 5.5; 5.6 |
| Goodput, % | 97.3 each | 97.3 each |
| Longest requeue, s | 34.1; 34.1; 36.1 | 33.1; 35.1; 33.1 |

| Both together, with their rigs | Old | New |
|---|---|---|
| CPU, s | 2,531; 2,667; 2,448 | 2,150; 2,058; 1,964 |
| The VM's cores waited for their host, s | 2; 55; 2 | 49; 14; 6 |

Two figures got worse, and these runs do not say why: the median submission at x0.2, and the reads that got neither an answer nor a refusal.
The new code kept up with the submissions at x0.5, so these runs do not show how it bears 2.5 times its own capacity.

## A call's cost

    bench/capacity.py calls --runs 1

The CPU of all three servers, in µs.

| | Old | New |
|---|---|---|
| A submission from Java | 813; 876; 881 | 417; 430; 427 |
| By gRPC | 844; 922; 909 | 456; 464; 464 |
| As JSON | 916; 1,016; 945 | 489; 537; 574 |
| A read from Java | 278; 302; 310 | 130; 152; 136 |
| By gRPC | 329; 352; 355 | 171; 192; 193 |
| As JSON | 382; 377; 383 | 184; 215; 215 |
| A followed result, from Java | 107; 135; 144 | 78; 63; 75 |
| Followed results a second | 7,091; 7,587; 7,449 | 13,123; 13,061; 13,062 |
| The VM's cores waited for their host, s | 1.1; 0.4; 0.4 | 8.7; 0.2; 0.2 |

Of 5,000 submissions a second the old code took 4,721 to 4,994, and the new 4,992 to 4,996. Both answered at least 9,972 of 10,000 reads.
Results were followed at different rates, so that row does not compare equal loads.
