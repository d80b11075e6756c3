# A majority of the configured replicas, needed and enough

## The problem

The [restart rule](restart-rule.md) waited for every member, so groups voted out members that had been silent for 30 s. On real
processes that gave three faults:

| Case | With voting out | Now |
|---|---|---|
| Of five, two are cut off for 35 s, and then a third. The last two take 20 jobs, and return from images a few seconds old | All 20 were lost, and the cluster called itself healthy | The two answer 503 |
| One of three dies, and another's process restarts 5 s later | Still down after 150 s | Serves 5 s after that start, on a busy machine |
| One of three is away for a minute. A second dies, and the first returns whole | Still down after 150 s | Serves at once |

The audit had reported the first. We took that for a false alarm, loosened its check and wrote a caveat. The simulation missed it
because it lost two disks only just after all five had been healthy.

## Options

| Option | Verdict |
|---|---|
| Vote out, but commit only with a majority of the configured replicas | Mends the first case only |
| Log that a member is excused from polls, but let it vote | Unsafe. The excused one and a second can carry on unseen by the third. If the second is then rolled back, it and the third lose entries |
| Write a record of a clean stop to the disk, to cover planned reboots | Unsafe. An image taken during that stop has the record too |
| Never vote out, and give a restart other ways to be sure | Chosen |

The second row shows a real trade. Either a server that was long away can make a majority at once, or the two that stayed can
ignore it after a reboot. Both cannot be had. We chose the first, since `cluster trust` covers the second and destroys nothing.

We expected a mark in memory to be all that was needed. But a dead server's successor starts empty, and would have waited for
that dead server for ever. Hence the third way to end a poll, by an entry that a leader commits after the start. It also lets one of
five reboot while another is away.

Stored groups may have too few voters. One with three of five counts an absent member again at once, so it needs three. One that hears
only two could then never commit again, so it takes no calls until it hears a third. Until it has four voters, two can still answer a
call that was taken in the 400 ms before the third was missed.

## What the model checker broke

This section is about tickets, which [incarnations have since replaced](incarnations.md).

We extended the bounded model (its source is in commit d56bfa8) with marks, two machines for each replica, and the new ways to end a poll. `CounterexamplesTest` and
`MajorityTest` play these traces on the real code, all but the last. Each clause has a test or a planted bug that fails without it.

| What broke | The clause that it gave |
|---|---|
| An old disk ended its poll, restarted, and took its own mark for proof | Hold no tickets before the floor is reached |
| A disk ran on another machine, and an old copy started on the first | Tickets, withdrawn by any poll without a mark |
| Two such copies of five vouched for each other | Check the tickets of every member that has not joined |
| Two wiped replicas joined a deposed leader on the strength of an old commit | The entry must be newer than the start |
| A member withdrew a ticket on one machine, and then resumed on another, where that ticket was valid | The disk names its last boot. An answer counts only once its sender's own tickets are withdrawn |
| A learner missed a withdrawal, and was then promoted | A mark needs the last committed membership |
| A withdrawal was lost again, by way of three moves and three old copies | The withdrawals must be by the very starts that the poll heard |

We had foreseen the first four. The last three were found after we had begun to build, in a rule that had passed over a million
random walks. Walks seldom go on to lose an entry after a wrong restart. They found more once the checker flagged any resume
from a stale mark. Only an exhaustive search found the last: 11 million walks missed it, even knowing where to look.

The final rule passed these searches:

| Search | Size |
|---|---|
| Three replicas, no elections, up to four moves between machines and four old copies | 64.4 million states, exhausted |
| Three replicas, two terms, one entry, one restart and one lost disk | 8.4 million states, exhausted |
| Walks of three replicas, with six restarts and six lost disks, also checked for recovery | 1.8 million |
| The same with two spare servers and six changes of members, for safety only | 1.3 million |
| Walks of five replicas, with up to two disks lost at a time, for safety only | 1.0 million |

This is a bounded model, not a proof. It leaves out trust, lost servers and snapshots, and two lost disks during a change of members.
It is a thousand dense lines and is not kept here. The argument is in `RestartPoll`.

## What is left

- Two servers that were declared lost, and are started against that advice, are a majority of three with valid marks. So a replica
  gives absent members a second to be heard before it resumes. If they stay cut off, it cannot know.
