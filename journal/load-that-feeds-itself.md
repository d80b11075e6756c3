# Load that feeds itself

## The problem

With the lean path, three servers still missed the p99 at loads that took half their CPU. The slow spells lasted 30 to 60 s, and in them one server's workers' loops took twice their
usual CPU, with 1,500 retransmissions a second. So we looked for work that a slow server makes for itself.

Figures are single runs of a shortened `zone-squeeze.toml`, on separate VMs with TLS. VMs of one kind differed by a third in CPU for the same work, and so did one VM from minute to minute.

## What we found

| Cause | How we knew | What was done |
|---|---|---|
| A server that was slow in its first seconds lost its workers for good | 47,826, 47,049 and 5,144 workers after 80 s. At 50 a second, and only after 15 calm seconds, evening out would take a quarter of an hour | 500 a second, after 5 calm seconds |
| A dead server's workers all came within a second, at five times their usual rate | Slow entries for 12 s after the death, and then credit halved | Each comes at its next renewal |
| Credit that came late cost a message, and the saves that had waited another | By reading | Both ride on renewals |
| A worker left a server after three slow renewals, even if all of them committed | By reading, after `release-day.toml` fell into a lasting storm of connections | A late commit is confirmed with the next answer |
| The lists of started jobs were copied for each new page | 47% of 33 GB allocated while the fleet filled | They double |

| Cost | Before | After |
|---|---|---|
| Refining cards, at x1.25 with one server dead: cards of 512 bytes, then 128 | 0.21 core, pauses of 36 ms | 0.10 core, 27 ms |
| Workers' loops at x1.25: waking for each message, then every few milliseconds | 0.34 core | 0.23 core |
| A census of 40,000 workers, every 2 s on the front's loop | 20 ms | Not measured again |

The worst window's submit p99 at x2.5 on 3 × 8 cores went from 407 to 171 ms. At x1 on 3 × 4 it was 170 ms, against 486 for 359f3ef on the same VMs. But 359f3ef gave 132 ms at x2 on
3 × 8, which today's code did not clearly beat.

## Trimming stalled the network

Whole runs at x2 on 3 × 8 still gave 109 ms twice, from single slow seconds about 50 s apart. A bare UDP echo between the servers was slow at the same times in every run: 140, 190 and 240 s.
That is when the log is trimmed. The file system is mounted with `discard`, and presumably one thread of the host serves both the disk and the network. Freeing 4 MiB at a time, in place of
whole segments, took the echo's slow windows away, and the next run met every gate with 89 ms.

**But the two runs after that gave 286 and 349 ms,** and x1 on 3 × 4 gave 641 ms against 232 before. One of the larger VMs then took a third more CPU for the same work, so the hosts had changed too.
Whether freeing in steps helps the p99 is not settled: it needs runs in turn.

## Wrong guesses, and what lost

- **We put the echo's slow windows down to the host's other tenants** for an hour, before we saw their period.
- **We first blamed credit for the slow spells.** With its messages gone they were still there. It was the uneven servers.
- **Making every save that had waited for credit gather again** also held back those of a worker that had just changed servers: 10.5 s at p99, against 6.6 s once only late credit did.
- **A random wait of up to 5 s before reconnecting** added to the wait of a checkpoint. Waiting for the renewal adds nothing.
- **A young generation of 96 MiB** gave pauses of 17 ms, not 26, but over twice as many, and no better p99. Copying what is in flight costs the same at any size.
- **Touching the whole heap at the start** took the pauses' 90th percentile from 46 to 41 ms, and did nothing for the p99.
- **Resting the callers' loops too** saved 0.03 core, and delays every call.

None of those was committed.

## What limits it now

- **These VMs' network.** Its tunnel takes 1.2 cores of a 4-core server at x1.25, and began to drop packets near 45,000 a second each way. Two survivors reach that at about x2.7, whatever
  their cores. 
- **On 4 slow cores, pauses.** They take 27 ms, and 45 at the 90th percentile, and with two servers left each one stops every call.
- **An exchange is four packets,** as each side acknowledges at once. Answering later than 40 ms cannot share one, and not answering would leave a checkpoint unconfirmed past its 6 s.
- **The profile is still flat:** replicas' loops 23%, workers' loops 19%, the collector 15%, the front 10%, callers' loops 10%, the log 7%.

## Reads can starve for good

In `release-day.toml` on 5 × 4, late confirmations ended the storm of connections: 1,086 healthy leases were lost before, with the rig far behind, and none after. But once the server had died, every read ran
into its deadline, and none was refused. We guess that calls wait in their clients behind the lowered limit of streams, and arrive too late to be answered. The rig's reads of orphans starved too,
so whether they were requeued in time is not known.

## Not tried

- A window for submissions that follows their latency. At 150 ms the present one passes about 430 single submissions a second on 4 cores once it counts a flood, which
  is less than `release-day.toml` brings.
