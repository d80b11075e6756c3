# One queue's checkpoints against everybody else

[Credit](credit.md) has since replaced the rests that this page chose.

## The problem

Large checkpoints already had their own line to each partition and their own share of every entry, and we took that
for isolation. `checkpoint-flood.toml` showed that it was not. The lines share a disk, and a worker's reports shared one
window, so a result waited behind each megabyte on its machine.

| The other queues | Before (80 s) | After (150 s; two runs) |
|---|---|---|
| Result accepted, at most | 10.7 s | 0.25 s, 0.28 s |
| Save accepted, at most | 10.3 s | 0.26 s, 0.23 s |
| Submit p99 in the worst window | 1,360 ms | 171 ms, 162 ms |

All three servers wrote to one disk, which other work used too. A third of the allowance gave 209 ms, so the rate of
saves is not what still misses the 100 ms gate. That cause is not known. In the first run the rig itself fell behind, so its figures are an upper bound.

## Options

| Option | Why not |
|---|---|
| Refuse a save that is over the limit | Its bytes have crossed the network by then, and will again. |
| Delay the answer | With thousands of workers the delay is minutes, and a worker leaves a server that sits on a report. |
| Find the rate from commit latency | It finds the limit by crossing it, and the gate is a p99. |
| One pace for each worker | A modest queue would wait for a flood on the same machine. |

None of these was built. A server instead charges each heavy save to its queue and tells the worker how long to rest
that queue. Since only the newest save is ever sent, resting costs nothing but the age of the checkpoint.

Light saves are left out, so that ordinary load is never paced, however large the fleet. The rest is advice: a worker
of somebody else's that ignores it meets only the bounds on the lines.
