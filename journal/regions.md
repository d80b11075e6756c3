# Servers in three regions

## The problem

Three servers with round trips of 30, 60 and 80 ms already outlasted the loss of one. But the farthest was called slow before any fault, failed `/healthz` and made the
cluster unhealthy. Leaders were spread evenly, so most calls crossed between regions twice: the submit p99 was 103 ms, and 160 after a loss. A server also took the
time of an entry for load, and so admitted fewer calls and slowed its beat.

## Telling distance from trouble

| Option | Outcome |
|---|---|
| A higher fixed limit than 50 ms | Loss and a lack of CPU within one region would go unseen for longer |
| The operator states the round trips | More to configure, and wrong after each change of route |
| Any steady delay is distance | A link within one region that suddenly takes 100 ms would never be named |
| **The quickest probe of a while is the usual round trip** | Chosen. Loss, queues and a lack of CPU all let some probes through quickly |

The while is 10 to 20 minutes, so a sudden delay stays a fault for long enough to be mended. Between named regions it is 10 to 20 s, since routes there change and no operator can mend them.
Over 150 ms is always a delay. The price is that a server which starts on a link with a steady delay of up to 200 ms is never named.

The same figures give each partition's distance from each server (`Distances`). That is taken off the time of its entries before anything judges load by it. It also lets more
entries be on their way: the usual two would make a call wait for up to half a round trip before it left.

## Naming regions

A zone may be written `REGION/ZONE`. A second option would have had to pass through `init`, `add`, `--join`, the config files and three messages, and would say no more.
The home is a setting of the directory, so it can change while the cluster runs.

- **Two of five replicas are at home,** so that a death there moves no leader away. Which of the others has two does not matter for a commit, which needs only one of the nearer.
- **Without the home, leaders gather in one region.** If they were spread over both, a call to the wrong one would take 80 ms twice.
- **Servers far from the leaders ask to be avoided,** as slow ones do, but pass `/healthz`. Both clients already obey that. One that can reach no other dials the others once a second while it makes calls.
- **Workers are still evened out over all regions.** We first kept that within a region, and took it back: those that had fled a lost region would never have returned, and the home's servers have the most to do.

## What it gave

`bench/healing` with TLS on an idle host: five servers, 600 machines, 300 submissions a second, and all callers at home. One run for each loss. Figures are the p99 of the worst second, in ms.

| | Aim | Java | Python, over the whole span |
|---|---|---|---|
| Before the loss | 70 | 45 and 47 | 43 and 45 |
| The nearest region lost | 130 | 85 | 74 |
| The home lost, from 8 s on | 200 | 127 | 125, from 5 s on |
| The home lost, in the first 8 s | 2,000 | **1,603** | 1,481 at most |
| As it returned | | 281 | |

No promise broke, and no lease was lost. The parts were not timed apart. On five crowded cores the same run had a p99 of 0.13 to 0.7 s, with a cold start that lasted 45 s.

The first 8 s are slow though leaders come within 2 s, because each of the 200 submitters finds out by itself, at its next call. That call gave its first server 250 ms, and usually tried the other at home next. Only a first attempt was
watched closely, so that one got a whole second. A handshake and a commit abroad bring it to the 1.6 s that we saw. `LostRegionTest` reproduces the first two waits.

The Java client now pings the second server beside the call, and moves on if it hears nothing in 250 ms, or 500 if it must first connect. A server that only waits for an election answers the ping, and so causes no third copy.
By arithmetic the worst is then 0.75 to 1 s. The Python client has no ping, and is unchanged. To reach 200 ms, every idle client would need heartbeats and a spare connection abroad, which a large cluster has no room for.

## What was left

- A leader has one check for reads under way at a time, so a read takes up to two round trips.
- The home's servers do all the leading, so under an overload they look slow beside the idle others, and the leaders leave for a while. We saw that once, in a cold start on crowded cores.
- Elections' timers ignore distance. With a round trip of 80 ms they still end within 2 s.
