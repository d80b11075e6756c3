# An election after 0.3 s

## The problem

When a server died silently at x1, the longest submission took 0.7 to 0.9 s and the longest read 1.1 to 1.2. New leaders came after
0.5 to 0.74 s: half a second of silence, found by a tick of 100 ms. The reads' extra time was the rig's own. Its readers waited a second
before they tried another server, where both shipped clients wait 250 ms.

## Options

| Option | Outcome |
|---|---|
| Pulses every 30 ms, and a fixed limit | An earlier trial had leaders after 156 to 369 ms, but named a healthy server slow. It would triple what idle servers send. Under overload pulses come 250 ms late, so a fixed limit would then elect for nothing |
| Counting silence in steps of 25 ms | Built first. It woke the control loop 40 times a second for nothing, and was replaced by a clock and one timer that is set only when a server is already quiet |
| Counting probes as signs of life too | Built. A leader whose pulses and entries were both cut, but not its probes, was then replaced only after a second, which `SnapshotTest` showed |
| **Pulses as they are, a limit that follows recent pauses, and a timer** | Chosen |

The limit is twice the longest silence that any server has come back from in the last 15 to 30 s, this server's own pauses included, and lies
between 0.3 and 0.5 s. A new server starts at 0.5. So a cold or overloaded cluster is as patient as before. Groups' messages count as signs of life beside pulses,
so under load a silence is measured from the last few milliseconds, and a packet that is resent on one stream makes none. Distance delays every message alike, and makes no silence.

The price is that a first pause of 0.3 to 0.5 s, with no shorter ones before it, now moves that server's leaders.

## What each part gains

In the simulation (`FailoverTest`), the longest call at a surviving server:

| | ms |
|---|---|
| The new limit and its timer | 536 and 636 in two runs of five, and under 400 in the others |
| And no handover to a server that has been silent for 0.2 s | Under 400 in all |

The new leader was so early that the dead server still counted as prompt, which lasts 0.4 s. It was the preferred leader, so the group was
offered back to it, and took no command for 0.6 s.

On real servers it was timed only at x1.5 of `release-day-short.toml`, where the two survivors have little to spare. `failoverMs` was 774 and 1,224 in one run each of two builds.
Before, the longest submission there took 0.8 s and the longest read 1.4. **The aim of 0.5 s at x1 has not been shown on real servers.**

## What was left alone

**The clients** already copy a small call after 250 ms of their server's silence. That copy now waits about 100 ms for the new leader, so sooner would gain nothing.

**The worker** still gives a silent server 4 s. A healthy server may take 2.5 s over a renewal, so less would need pings that its event loops answer, and those loops are
the ones that are slow in a storm of handshakes. It would also move a third of the fleet in the very second in which callers' backlog is being cleared.
Leaving 3 s sooner would save about 12,000 idle slot-seconds at x1, of 600 million in ten minutes. That is calculated, not measured.

## Two old faults that showed

Any new timer shifts the simulation's random numbers, and two tests then failed. With other seeds, both failed a third of the time without the change too.

- **A replica that had entries, but not the news of their commit, took neither side** when histories had parted. No side had a majority, and the directory waited for ever.
  It now compares histories up to the last entry of its own that any replica has committed. `GoneBackTest`'s case then passed for 21 seeds of 21, where 7 of 18 had failed.
- **A snapshot was begun and dropped** if a pulse still showed its receiver polling. A replica now reports at once that it takes part, and no snapshot begins before that is heard.

Later runs on idle machines are in [past runs](past-runs/capacity-before-0.6.0.md#against-050), for x1, and in [where the time goes](past-runs/where-the-time-went.md#each-change-by-itself), for x1.5. At x1 the longest call was under 0.5 s in three short runs of three. At x1.5 it was 0.44 to 0.59 s on a quick host, and 0.6 to 3 s on slower ones.

## A candidate that does not win

MicroRaft asks for pre-votes only once. A candidate that then got no majority went on to the next term, and the next. If it was cut off, or refused by voters who had
just voted, it deposed the leader that the others had elected meanwhile. It now becomes a follower in the same term, and asks for pre-votes again. That costs a split vote one more round trip.
