# One scheme of credit for checkpoints

## The problem

[Heavy checkpoints](heavy-checkpoints.md) and [a starved server](starved-server.md) had each added controls of their own. A checkpoint passed an
adaptive window at its worker and another at its server's link. A worker could be told to wait by a rest, by a refusal, or by a *strained* server.
Two of these acted only after the bytes had crossed the network, and nobody could say how they behaved together.

## Options

Only the last was built.

| Option | |
|---|---|
| One rate for each job, which the server announces | The least code. But a flood of many jobs drives the rate so low that a modest queue waits too |
| Rests for every save, at a rate that adapts | It keeps the protocol. But a rest that was worked out in an overload outlasts it, and every machine's first save is free |
| A standing window of bytes for each worker | 64 KiB is a minute of a machine's saves, so the server could not slow them in time |
| **The worker asks, and credit is good for one message** | Chosen. The server knows each heavy save's size and queue before it is sent, and at most one message for each worker is beyond its control |

Light saves ask one message ahead, so on a healthy cluster they cost no exchange. One level sets how fast all requests are granted.

## Measured

One run each, on a host that other work kept busy, so the figures are rough.

`zone-squeeze.toml` at a tenth, for 100 s, on three servers of one core each. The zone is lost at 40 s and a server at 43 s. From 50 s, eight busy
loops share one survivor's core for 35 s.

| | Windows, rests and strain | Credit |
|---|---|---|
| Leases lost on healthy machines | 0 | 0 |
| Longest requeue | 36.2 s | 36.3 s |
| Submit p99 in the worst window | 1,149 ms | 700 ms |
| A save accepted: p99, and longest | 10.0 s, 15.4 s | 6.5 s, 9.6 s |

This is milder than the starvation that first broke promise 5. That case was not run again, and nor was `large-checkpoints.toml`.

In 80 s of `checkpoint-flood.toml`, the other queues' saves were accepted within 0.33 s and their results within 0.23 s. Submit p99 in the worst window
was 174 ms, which misses its gate.

## What went wrong

- **There are fewer controls, but not fewer lines.** The product grew by 120, comments included. Asking and granting need state at both ends, which a rest did not.
- **A save that was sent again counted as frequent,** so after a failover ordinary saves asked as heavy ones. The time between saves now runs from the last one that was taken.
- **Our first two starved runs starved nothing.** The busy loops ran on the core of the server that had been killed. Their saves still took 5.1 and 6.0 s at p99, so
  the loss of a server alone brings cores this small to the gate.

## What it gives up

- There is one level for a server, so one slow partition slows the saves of all. A partition with no leader does not, unless most have none.
- A worker that asks for no credit meets only fixed bounds: its saves wait up to 4 s in a link, and are then refused.
- In an overload that never ends, a light save may wait about five minutes. We chose that floor, a tenth of the usual load, without measuring others.

## The rules, in numbers

| Saves | The worker asks | The server grants |
|---|---|---|
| Light: up to 16 KiB and 256 bytes a second | For all together, one message ahead | At its level. On a healthy cluster that is at once, on an answer that goes anyway |
| Heavy: all others | For each queue, when it has one | At its level or `checkpoint_mib_per_s`, whichever is lower, in equal shares for the queues that wait |

The **level** is in bytes a second. A second is slow if an entry takes over 400 ms, or most partitions have no leader. From the third such second in a row the level falls.
[How it falls and rises](stalls-under-load.md#credit-swung) has since been changed, and so has [when](who-gives-way.md).
The level never falls so low that a worker's light saves wait over about five minutes. See `Credits`.
