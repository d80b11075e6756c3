# A tick, against waking for each message

**Waking won:** see [the last section](#near-saturation-and-the-end-of-the-tick). Sockets' loops later came to [sleep until the beat](one-pipeline.md), which costs a call no time.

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

## What it costs callers

The median submission of `release-day.toml` at x0.2 had risen from 16 to 25 ms. That load has 2,667 workers on a server, and the tick began at 2,500.
Below is that mix with no faults, on three servers of 2 quiet cores, one short run each. Without the tick no loop rested; with it, all but the callers'.

| Load | | Submission: median, p99, ms | Read | A server's cores |
|---|---|---|---|---|
| Nearly idle, with the tick forced on | Tick | 22, 32 | 11, 20 | |
| | Wake | 6, 131 | 3, 112 | |
| x0.2, still compiling | Tick | 24, 49 | 16, 36 | 0.71 |
| | Wake | 8, 28 | 7, 16 | 0.75 |
| x0.5 | Tick | 27, 63 | 17, 46 | 0.86 |
| | Wake | 10, 31 | 8, 25 | 0.79 |

The idle runs had only 120 submissions, so one stall, which was not traced, sets a p99. We had guessed that the tick costs a few milliseconds. It costs 16, and here saved nothing that stood out from the noise.
So waking wins wherever there is processor to spare. The commit "Wake every loop for each message" has no tick at all. It was reverted for the sake of the tenth that the first table shows; the two were not compared near saturation.

## Choices

- **A rest after each turn of work, and not a shared clock.** On a shared clock each hand-off takes a whole tick, and a submission has about eight. After a rest it takes half of one, or none if the loop has fallen asleep.
- **It is on from 5,500 workers for each core,** which three servers of 4 cores do not reach at x1, even with one gone. The rate of wake-ups would be the obvious signal. But a few callers who each wait for an answer make that rate high too, and a tick would then cap what they get done.
  So an idle or small cluster runs the code that it ran before, and its latency cannot have changed.
- A rest ends at the loop's next timer, so beats and deadlines keep their time.

## Callers' loops, later

Once [Armeria was gone](bare-netty.md), resting did pay. Three servers of 2 cores under one load, `release-day-short.toml` at x0.5:

| Rest | None | 2 ms | 4 ms |
|---|---|---|---|
| Cores of the callers' loop | 0.205 | 0.167 | 0.131 |

They rest for 4 ms. In that run the medians were 3 to 4 ms above those of a run with no rest.
A loop reads one record of a connection in a turn, and a handshake takes several turns. So it does not rest within 20 ms of a new connection, a full read or a large page.

## Near saturation, and the end of the tick

`zone-squeeze-short.toml` at x2 missed the submissions' gate on servers that used half of their 4 cores. Its median was 34 ms, where `release-day-short.toml` had 13 ms on busier servers.
The difference was the tick, which only the first had enough workers to turn on. A count of workers says little of the CPU.

So we made the comparison that was missing: x1.4 on three servers of 2 quiet cores, with TLS and both faults, one run each. The servers were told that they had 4 cores, which turns the tick on once one is dead, or 5, which leaves it off and adds a replicas' loop.

| | Median submission | Worst 10 s, p99 | A survivor's cores, 110 to 170 s |
|---|---|---|---|
| Tick | 27 ms | 580 ms | 1.29 |
| Wake | 16 ms | 200 ms | 1.31 |

The 580 ms came before the tick was on, probably from the shared disk. With one server dead, a second's p99 was usually 60 to 120 ms with the tick and 45 to 90 without.
A busy loop finds many messages in each turn anyway, so the tenth that the tick had once saved was gone.

"Let only workers' loops rest between turns" then kept the rests that no caller waits for. Side by side at x1, those loops took 0.147 core against 0.166, of a server's 1.0.
That did not pay for the rule that hurries handshakes and large messages, so it went too.
