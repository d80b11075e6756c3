# A slow server

## The problem

One server of three lost 20% of its packets, or its links carried 0.3 MB/s, under 1.2 MB/s of submissions at the other two. It kept its four partitions of twelve, and 108 and 113 of 320 submissions failed or
took over 5 s. The status listed no problem. Pulses have a stream of their own, and enough of them got through.

## The first design

- **Time the link, not the commits.** Commit times also differ by disk and by a partition's load, and a server that leads nothing has none, so nothing would show that it is well again. A probe waits in the entries' stream, and passes only the control loops.
- **Witnesses.** A server is named when most of its peers find its link bad and their own to each other sound. Where all are slow there are no witnesses.
- **Probation doubles,** since a link may be wide enough to follow and too narrow to lead.
  That has a price. A link that was cut for a second, again and again, whenever the cluster was healthy, kept its server out for 10, 20, 40 and then 80 s. From inside that is the very fault that doubling is for: it goes with the load, and returns with it.
  We tried calling the cluster healthy after the first 10 s, and took that back: the server's `/healthz` must go on failing, or a balancer sends it clients, and the status would no longer say why.

With that, 0 of 320 failed under either fault, with a p99 of 29 and 46 ms (one run each, on real processes, before the last change below).

## What failed

- At first the leader resigned on the verdict. But the verdict had to cross the bad link, and then the resignation did. In `BadLinkTest`, with loss on a narrow link, that took over 12 s.
  We first blamed the samples that were skipped while pulses were late. Mending that did not help enough. Now the followers end the term themselves.
- Witnesses alone let leaders circle. With all six directions held to 60 kB/s, callers stuck on one link left another idle, and so sound: in 50 s the status blamed b and then a. A link that was bad is now no witness for a minute.
  Leaders then moved once and back in the first 25 s, and not in the next 95 s (one run each). The cost is up to a minute more, if a second server's link fails just after the first is mended.

## One rule

That design saw only round trips over 400 ms. It missed 5% loss, a server short of CPU, and one slow link between two servers that both reach the third. `SlowServers` replaced it:
**a minority is slow if the rest reach each other four times sooner than they reach it.** It leaves out the server with the most slow links until that holds, so a pair needs no case of its own.

- **A probe goes the way of an entry,** through a replica loop of the peer. We had kept it off those loops so that a busy server would not be named. But a scheduler wakes a light loop promptly however starved its process is, and the comparison already spares a cluster that is busy all over.
- **It counts milliseconds, not late probes.** With 5% loss most probes are quick, and a few wait 200 ms. A link's figure is the mean of its fourth worst second in ten, so one pause names nobody. Round trips under 50 ms count as none, or a server in the next region would be named for good.
- **Probes leave at a random moment** of their period, since a quota also has one of 100 ms.
- **Most servers must agree,** or each end of a pair might name the other.
- **The server tells its own callers,** with a frame or `Squall-Avoid`, and fails `/healthz`. Refusing their calls would have failed those that can reach no other.

`bench/healing` on five cores, with TLS, data in memory, 600 machines and 300 submissions a second. Each row is one run. Latencies are from 15 s into the fault.

| Server a | Named, s | Leads none | Workers gone | Java's worst p99 of a second, ms | Python's p99 | Leads again, once well |
|---|---|---|---|---|---|---|
| 5% loss, before | Never | Never | 7.1 | 520 | 397 | |
| 5% loss | 5.5 | 5.5 | 8.4 | 60 | 45 | 17.4 |
| Runs 10 ms in each 100 | 6.5 | 7.1 | 6.5 | 51 | 30 | 18.3 |
| Without TLS: 600 ms of delay | 5.8 | 8.1 | 1.3 | 22 | 18 | 19.5 |
| Links of 100 kB/s | 8.7 | 8.7 | 3.6 | 29 | 26 | 18.8 |
| 200 ms to one peer only | 5.7 | 6.2 | 8.7 | 29 | 18 | 18.2 |
| One core, shared with nine busy loops | **Never** | Never | Never | **161** | 92 | |

The last row was a miss, until servers [measured their own waits](stuttering-server.md). Its probes probably stay under 50 ms, while a call takes more hops. Where all three servers were starved as well, 5% loss and a slow pair were not named at all, as the rule intends.
Until the verdict, calls still suffer: up to 4.3 s with a quota, and 8.2 s on the narrow link.

### What failed

- **A minute's memory of slow links blocked a verdict.** After a crowded start, a server with a tenth of its CPU was never named, since the others' link had been slow 20 s before. Memory is now dropped whenever all links are quick.
- **A link so narrow that it lost pulses too was never named.** In the audit, at 30 kB/s, the server was away for about 11 s at a time, its bad seconds ran out meanwhile, and it was handed partitions at each return.
  The other two also passed theirs to and fro, each finding that it missed a server which its peer reached. A link's seconds now stand still while it is down, and a slow server counts for no cut. It was then relieved in 10 s.
- **The audit first demanded that such a server make a majority,** which a link narrower than the log cannot.

### What it does not see

A server whose links to its peers are sound, and to its clients bad. Our clients leave it by [racing](client-failover.md), but nothing names it. With one server of three dead, none is named, as both others are needed.
