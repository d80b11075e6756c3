# A tick, against waking for each message

## The problem

At x1 a server's threads were switched in 10,000 times a second, and its log synced 400 to 500 times. A message costs about the same whatever it holds.

## Both sides

Three servers under one load, each with its own setting: `zone-squeeze-short.toml` at x1, with TLS, one run of 30 s on a busy host. Workers' loops rested in all three, as they did before.

| | Cores | Replicas | Peers | Log | Syncs a second | Switches a second |
|---|---|---|---|---|---|---|
| Wake for each message | 1.42 | 0.366 | 0.198 | 0.099 | 520 | 10,600 |
| Loops rest 2 ms, and the log 4 | 1.39 | 0.332 | 0.189 | 0.068 | 264 | 6,900 |
| Peers' and callers' loops rest 2 ms too | 1.27 | 0.325 | 0.135 | 0.068 | 261 | 5,200 |

The second server's workers' loops took 0.03 more than the others', so its true gain is nearer 0.06. Resting the callers' loops gained 0.012 here and nothing under `release-day-short.toml`, so at first they did not rest.

## Choices

- **A rest after each turn of work, and not a shared clock.** On a shared clock each hand-off takes a whole tick, and a submission has about eight. After a rest it takes half of one, or none if the loop has fallen asleep.
- **It is on from 2,500 workers on a server.** The rate of wake-ups would be the obvious signal. But a few callers who each wait for an answer make that rate high too, and a tick would then cap what they get done.
  So an idle or small cluster runs the code that it ran before, and its latency cannot have changed.
- A rest ends at the loop's next timer, so beats and deadlines keep their time.

## Callers' loops, later

Once [Armeria was gone](bare-netty.md), resting did pay. Three servers of 2 cores under one load, `release-day-short.toml` at x0.5:

| Rest | None | 2 ms | 4 ms |
|---|---|---|---|
| Cores of the callers' loop | 0.205 | 0.167 | 0.131 |

They rest for 4 ms. In that run the medians were 3 to 4 ms above those of a run with no rest.
A loop reads one record of a connection in a turn, and a handshake takes several turns. So it does not rest within 20 ms of a new connection, a full read or a large page.
