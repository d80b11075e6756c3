# An audit that knows only the documents

## The problem

The rig and the simulation use the product's own worker and client, so a promise that we misread would be misread on both
sides. We wanted a judge with no such ties, whose verdict does not depend on how busy the machine is.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Search for a legal order of each job's calls | General, but over a third of a run's calls get no definite answer, and each widens the search. A failure names no culprit |
| Compare only the final state with the acknowledgements | Misses stale reads, and stale reports that are later overwritten |
| **Treat a job's life, and its checkpoint's sequence, as values that only rise** | Chosen. Each answer bounds the value, one sorted pass finds a step back, and a breach is a pair of calls |

Checks on time take the reading that is kindest to the servers: a lease is counted from the start of its last confirmed
renewal to the end of the first call that found it lost. Runs at a load average near 100 on 32 cores raised no false alarm.

The same bounds judge campaigns. A lease was certainly live from its grant to the start of the last call that it survived, so a
cap is broken only where such spans overlap. A count must lie between the jobs that had certainly ended and those that may have.

## Does it see anything?

Hand-written records plant breaches for every check. We also restored all three servers from copies a few seconds old,
which no cluster can survive: 13 of the 21 checks of that time failed.

The first run that steered campaigns found a real fault: a repeated key on the hold or release of a whole queue did no harm, but
was answered with a fresh count instead of its first answer.

The first run with a stuttering server and heavy saves broke `full-term`. Each short lease had begun just after a pause, so we
suspected the check's allowance of one tick for each outage. But a trial with no allowance at all agreed: with one server dead and a
second paused for 1.5 s, a 5 s lease that was renewed at the thaw was lost 4.22 s after the renewal was sent. The tick that spans
the pause seems to land after the renewal. The check stays as it is.

Commit `1e2f092` put a due tick ahead of other commands. The same trial then found no short lease in 540; the shortest lasted 5.03 s.
But the same run still broke `full-term`, once and by 0.01 s, where it had broken it three times and by up to 0.64 s. That lease of 30 s
began 2.8 s after a thaw and was gone within 34.88 s, of which 7.89 s were three stalls. So the clock counted at least 3.01 s of them,
against the promised second of each. Six stalls of 1.6 s on an idle cluster did not show it: they proved only 0.31 to 0.88 s a stall.

Commit `4d599bc` counts no more than a second of any stall, where the clock had counted up to 1.2 s. The same run then kept `full-term`
over 7,104 grants. Its cores were more crowded than before, which widens the bounds, so it could more easily miss 0.01 s.

That run broke `action-record` instead. One cancel of a running job was sent to server 1 at 328.45 s, and timed out. The server was frozen
from about 328.6 s to 331.79 s, with another dead. The record of actions shows that cancel twice, at 328.57 s and 331.92 s. No client repeated it, so
we suspect that the server did at the thaw. The check stays as it is.

## Too many clusters for the cores

Three runs on `1e2f092`, two to every three cores, each ended because a restarted server missed the 120 s allowed for recovery. It took 40 to 60 s
to listen, and then let every `/healthz` time out for over a minute, although its log said that it was serving. `squall cluster status` showed
it up soon after. On `4d599bc`, with four clusters starting on the same cores, one server missed that limit in a rolling restart, and 22 calls failed.
We suspect a cold JVM with under half a core and a full load of impatient callers, but have not shown it. The limits stay as they are.

## What we got wrong

- A cancel that answered "running" passed, since order compares only different calls. A planted breach showed it.
- The first runs never grew the log to where it is trimmed, so no repair needed a snapshot. One checkpoint in 20 is now 400 kB.
- We counted every expired lease of the unharmed worker against the servers. Both cases at the default lease were grants
  made during an outage that never reached it. No protocol can rule that out, so they are now counted apart.
- We took every released attempt for a worker's release. A server also takes back a lease whose caller hung up before it was
  sent, so that is now allowed, but only for a lease that no worker received.
- We took three missing servers of five for a certain outage. But a member that is silent for 30 s is voted out, so two of the three that are
  left may answer. That raised 307 false alarms of `no-majority` and 16 of `full-term` in one run. An outage is now certain only if the
  running servers are no majority of the fewest voters that may be left. Nothing changes for three replicas.
