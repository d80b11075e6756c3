# A server that stutters

## The problem

On rented VMs, the worst windows of [the runs at x3.25](nine-servers.md) came while one server of nine lacked four cores or more. Nothing moved away from it.
The rule for [slow servers](slow-links.md) needs four bad seconds in ten and a vote, and then moves every worker too. A server that had frozen got its partitions back as soon as it woke.

## What can keep a window's p99 under 100 ms

A window of 10 s may have 1% of slow calls. A call meets two servers, its front and its leader, so one server of nine is on the way of 21% of them. That allows it 0.5 s of stalls in a window.

So no failover can absorb a *series* of stalls, as each costs 0.3 s or more. The first must be taken as a warning of the next.

## The design

- **A server measures its own lateness** ten times a second: how late its timer is, how long an empty task takes to a replica loop and back, and any write to its log that has waited over 0.1 s. Pulses carry the mean of two seconds.
- **It stutters if that is over 8 ms plus four times the lateness of a majority.** One pause of 0.2 to 0.3 s is enough, by where it falls between samples. It needs no vote, as it only gives work away.
- **It hands over its partitions and tells callers to avoid it, but keeps its workers.** A lease has 25 s to spare, and 14,000 handshakes would harm callers more than the pauses did.
- **It returns after 10 calm seconds,** doubled at each relapse. Twice the others' lateness is enough to keep it away.
- **A majority always stays at work.** If too many stutter, the least late goes back. A cold server is not judged.
- **`/healthz` does not fail,** and the status names it only after 20 s. A health check might have the machine replaced for one pause.

## What it gains

In the simulation, nine servers take 200 commands a second through the eight that are well. Each row is three runs. With the rule off, the verdict of "slow" or a stalled log moves the leaders later.

| The fault | It leads nothing after, s: off | On | p99 of the first 10 s, ms: off | On |
|---|---|---|---|---|
| Pauses of 0.12 to 2 s, 1.5 s apart | 4.0; 0.25; 4.0 | 0.35; 0.25; **2.1** | 95; 166; 43 | 10 |
| Each wake-up waits up to 50 ms | 5.2 to 6.7 | 0.6 to 0.7 | 110 to 113 | 10 to 11 |
| Its disk stalls | 1.0 to 1.1 | 0.4 to 0.55 | 10 | 10 |

Later windows had 10 ms either way. So the aim of 0.4 s is met only for a pause that is long enough, and a first pause of 250 ms can go unanswered.

**On real processes we showed no gain in the p99.** Nine servers at x0.02 shared 8 cores of a busy host, under the rig's `server_slow` with `by = "pauses"`. With the rule off, the first 20 s had two seconds with a p99 over 100 ms.
With it on they had nine, and 19 in a run in which the host was far more crowded. The host's own noise was as large as the fault's. The rule did act 3 s before the verdict of "slow".

On VMs, one server lacked five cores for the whole of [run 10](nine-servers.md#what-the-hosts-allowed). Before the fault, the usual p99 was 157 ms, and that of a program which did not avoid it was 196. It was called slow too, so that is both rules' work.

## Options

| Option | Outcome |
|---|---|
| Lower the bar of the probes | It would move workers as readily as leaders, and probes must allow for distance |
| Sample every 20 ms | Not built. It would wake idle servers five times as often, to gain 0.1 s |
| Copy a call after 60 ms, to a spare connection | Not built. It is the only thing that could hide a first freeze from that server's own callers. But it doubles callers' connections, which are what a large cluster lacks |

## What failed, and what is left

- Our test of an uneven overload moved leaders, and we blamed the new rule. It was the old one: probes under 50 ms count as none, so a server at 55 was "four times slower" than those at 25. The others' lateness now counts there too.
- With one bar for going and for staying away, a server came back between its pauses, beside others that were a little late.
- **A first freeze of seconds still costs about 1.1% of a window's submissions,** by arithmetic: 0.7% as each of its clients waits 250 ms to find out, and 0.4% in the election.
- A server that lacks two cores of eight has a lateness near 7 ms, and is not caught. Nor does anything help a partition that has lost a replica and needs this one.
- A stuttering server could still win a dead leader's election, and had to hand over again. [That was mended later.](starved-survivors.md)
- The rig cannot stall a real disk. That case runs only in the simulation.
