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

Commit `3062d1d` records a cancel once, though its entry is sent again. On it the same run held all 40 checks, and so did every shape
with all 21 faults: 1.5 million calls and 865,169 jobs in all. A seed does not fix the timing, so that run may not have met the same race.

## Too many clusters for the cores

Before that, up to nine clusters shared ten cores, at a load average over 200. Four runs broke `outcomes`, because a restarted server
missed the 120 s allowed for recovery. The first three ended there, and the fourth was stopped later, so none has a census.

| `run` | Commit | Fault | Listened after | Answered again after about |
|---|---|---|---|---|
| `--seed 15 --lease-seconds 30` | `1e2f092` | `damaged-disk` | 46 s | 140 s |
| `--seed 11 --cluster five` | `1e2f092` | `kill` | 54 s | 135 s |
| `--seed 14 --cluster narrow` | `1e2f092` | `kill` | 58 s | 140 s |
| `--seed 21`, with 11 of the faults | `4d599bc` | `rolling-restart` | 45 s | 140 s |

The fourth also broke `rolling-restart` 22 times. Its restarts began while all three servers were still cold, and already let nearly every call time out.
`--seed 12 --cluster four-tls` on `1e2f092` shared those cores too, took 33 minutes, and held all 40 checks. Three shorter runs on `4d599bc` were stopped
before their census.

**Starvation set it off.** A thread dump of another slow restart in the fourth run shows half a core over 70 s, a third of it spent compiling. The two
threads that serve clients were runnable, had had 7% of a core each, and no thread was blocked. The logs show no stuck recovery: each server had caught up
within 7 s of listening. With four cores to each cluster, the first three runs passed on `3062d1d`, with the same seeds and limits.

**But the server copes badly with it.** For 80 to 90 s after it listened, it answered almost none of its 20 to 30 calls a second, nor `/healthz`.
Its warm peers on the same cores answered as many, with medians of 0.03 to 0.6 s. In the first run it logged ten tokens as created 10 to 33 s
after they were asked for, although each caller had hung up after 1.5 s. The fourth run shows six such. So it was working through a backlog of abandoned calls.

[The guarantees](../docs/guarantees.md#what-follows-from-them) say that such a call is dropped, unless a leader already has it. The records cannot show when a leader
got these, so a breach is likely but not proved. Of 26 submissions that were abandoned there and never repeated, none was seen again. We suspect
that calls wait, unread, before the server starts to count their 4 s, and that making a token does not ask whether its caller has left.
No check covered that promise, since a call with no answer may take effect at any time. The limits stay as they are.

Two faults now bring this about on purpose. `callers-leave` sends to a frozen server and hangs up 5 s before the thaw, so no leader can have had
the calls. `half-core-start` stops the server for half of every 100 ms on one core, as a quota would. Busy loops were ruled out, since the share that they
leave depends on how many of the server's threads want to run. With calls admitted by class, none of 24 abandoned calls was carried out. At a load
average near 100, where the core was shared too, the server listened after 67 s, and then answered at least 96% of its calls in every 20 s.
On a quarter of such a core, two runs broke `starved-start`. The server took 121 s and about 130 s to listen, answered a third of its calls or fewer for
20 s, and then most. In the first of those runs `starve` also broke `requeue`, with 60.3 s. Neither run had cores of its own. The limits stay as they are.

## Cuts, reboots and deletes

| Need | Chosen | Instead of |
|---|---|---|
| Cut the network | A namespace of the audit's own, with an address for each server and `nft` to drop packets. It needs root | A proxy in Python, which would pace every append, and acknowledge what a cut network loses |
| Reboot a server | A new `RUNTIME_DIRECTORY`. Going back to the old one is a return to the former machine | Deleting files in `/dev/shm`, whose names are not documented |
| Judge a wait | A server that cannot be sure still counts as stopped, so `no-majority` forbids every answer | Asking only `/healthz`, which would pass a server that answers while it says that it does not |
| Deletes | Users who judge their own results, and keep their calls out of the record | Teaching each check that a job may vanish, which would weaken `saved` and `order` |
| A lost history | Tests of their own, which compare IDs and epochs across the loss | A fault in a run, where most checks would rightly break |

When epochs were allowed to skip, `attempts` was changed to pass any large step at any time. We made it demand, as the guarantees said, that most servers had forgotten
something first, and that a lease's `attempt` counts every grant. The first run with five replicas broke it 99 times: epochs had skipped after only
two servers had forgotten. On three idle servers, a restart of all with one rebooted made 20 of 36 jobs skip. That is harmless, so the
guarantees now allow a skip after any server has forgotten, and the check follows them.

We also tried a case that [the restart rule's journal](configured-majority.md) only suspects. A disk is moved and trusted while a third server is away,
and its old copy later starts on the first machine, beside that third. The two served, and all 20 jobs acknowledged meanwhile got 404. The server that
held them halted when it returned. No run inflicts this, as the two hold nothing that could tell them.

## What we got wrong

- A cancel that answered "running" passed, since order compares only different calls. A planted breach showed it.
- The first runs never grew the log to where it is trimmed, so no repair needed a snapshot. One checkpoint in 20 is now 400 kB.
- We counted every expired lease of the unharmed worker against the servers. Both cases at the default lease were grants
  made during an outage that never reached it. No protocol can rule that out, so they are now counted apart.
- We took every released attempt for a worker's release. A server also takes back a lease whose caller hung up before it was
  sent, so that is now allowed, but only for a lease that no worker received.
- A run passed although one of its real workers crashed at all of 21 starts: the other ran the jobs. A worker that ends by itself now fails the run.
- The first runs with deleters broke `counts` and `true-counts`, as a count of all jobs includes theirs. Those runs now judge only narrower counts.
- Users who must succeed gave up on a 429, which failed a run for a lawful refusal. They now obey its hint.
- We took three missing servers of five for a certain outage. But a member that is silent for 30 s is voted out, so two of the three that are
  left may answer. That raised 307 false alarms of `no-majority` and 16 of `full-term` in one run. An outage is now certain only if the
  running servers are no majority of the fewest voters that may be left. Nothing changes for three replicas.
  A second model checked this against the servers' logs. Two servers died at 364.7 s and were voted out from 395.0 s, and all 307 answers came after 397.8 s.
  The six stalls before the vote still count as outages, and had no answer. The check allows 29 s, as silence begins at the last message before a fault.
  That change was itself the mistake: the alarms were true, and the check is [strict again](configured-majority.md).
