# A server that stutters

## The problem

On rented VMs, the worst windows of [the runs at x3.25](nine-servers.md) came while one server of nine lacked four cores or more. Nothing moved away from it.
The rule for [slow servers](slow-links.md) needs four bad seconds in ten and a vote, and then moves every worker too. A server that had frozen got its partitions back as soon as it woke.

## What can keep a window's p99 under 100 ms

A window of 10 s may have 1% of slow calls. A call meets two servers, its front and its leader, so one server of nine is on the way of 21% of them. That allows it 0.5 s of stalls in a window.

So no failover can absorb a *series* of stalls, as each costs 0.3 s or more. The first must be taken as a warning of the next.

## The design

- **A server measures its own lateness** ten times a second: how late its timer is, how long an empty task takes to a replica loop and back, and any write to its log that has waited over 0.1 s. Pulses carry the mean of two seconds.
- **It stutters if that is over 8 ms plus four times the lateness of a majority.** One pause of about 0.25 s is enough. It needs no vote, as it only gives work away.
- **It hands over its partitions and tells callers to avoid it, but keeps its workers.** A lease has 25 s to spare, and 14,000 handshakes would harm callers more than the pauses did.
- **It returns after 10 calm seconds,** doubled at each relapse.
