# A server on a slow link

## The problem

One server of three lost 20% of its packets, or its links carried 0.3 MB/s, under 1.2 MB/s of submissions at the other two. It kept its four partitions of twelve, and 108 and 113 of 320 submissions failed or
took over 5 s. The status listed no problem. Pulses have a stream of their own, and enough of them got through.

## The design

- **Time the link, not the commits.** Commit times also differ by disk and by a partition's load, and a server that leads nothing has none, so nothing would show that it is well again. A probe waits in the entries' stream, and passes only the control loops.
- **Witnesses.** A server is named when most of its peers find its link bad and their own to each other sound. Where all are slow there are no witnesses.
- **Probation doubles,** since a link may be wide enough to follow and too narrow to lead.

With that, 0 of 320 failed under either fault, with a p99 of 29 and 46 ms (one run each, on real processes, before the last change below).

## What failed

- At first the leader resigned on the verdict. But the verdict had to cross the bad link, and then the resignation did. In `BadLinkTest`, with loss on a narrow link, that took over 12 s.
  We first blamed the samples that were skipped while pulses were late. Mending that did not help enough. Now the followers end the term themselves.
- Witnesses alone let leaders circle. With all six directions held to 60 kB/s, callers stuck on one link left another idle, and so sound: in 50 s the status blamed b and then a. A link that was bad is now no witness for a minute.
  Leaders then moved once and back in the first 25 s, and not in the next 95 s (one run each). The cost is up to a minute more, if a second server's link fails just after the first is mended.

## What it does not see

Round trips under 400 ms, a server that is only short of CPU, and one slow link between two servers that both reach the third well. `SlowLinks` is the place for finer samples; all else reads its verdict.
