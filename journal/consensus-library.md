# MicroRaft, and how much of it

## The problem

A server runs a dozen or more Raft groups on one disk, with entries of up to megabytes and partitions of gigabytes. All of
it must run in a deterministic simulation, and obey [the restart rule](restart-rule.md).

## Options

Three JVMs, 12 groups, 45,000 commands of 1 KiB a second in batches every 10 ms; medians of three runs.

| | Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
|---|---|---|---|
| Cores | 4.4 | 3.6 | 1.7 |
| p99 | 49 ms | 14 ms | 13 ms |
| Clock, threads, transport and store plug in | no | no | yes |

Only MicroRaft can be simulated. The question left was whether its faults could be worked around without changing its jar.
A trial said yes, narrowly. Its code is `trials/microraft` in commit 947fed9.

| In the trial | Stock | With a workaround |
|---|---|---|
| 3.09 GB to a learner under load, with a snapshot every 5 s | unfinished at 60 s | 15 s |
| A follower 20,000 entries behind, after a change of leader | 57 s | 0.75 s |
| A follower back on an old or empty disk | stuck | 0.6 to 0.8 s |
| Commits before a majority had synced, with asynchronous flushes | 7,495 of about 7,500 | 0 |
| Seeds in which both halves of four voters committed | 12 of 100 | 0 |

The alternative was a core of our own, estimated at 1,500 to 2,000 lines. We set a limit: change over if the workarounds pass
about 1,000 lines, or if a fault cannot be mended from outside.

## What was built

MicroRaft runs elections, decides what a follower accepts and what is committed, and changes membership and leader. We feed
followers and check reads ourselves.

The trial replaced the library's append only for a follower that lagged. But every append needs a bound in bytes, bodies from
our log, and trimming for non-voters, so `Feed` sends them all. That was one path instead of two, and pipelining came with it.
The library's read check rides on its appends, so it waits for a follower's sync, and it is satisfied by two of four voters.
A patch for that would have been about as long as `Reads`.

| Fault or gap | Guard |
|---|---|
| Commits with two of four voters; counts the leader's log as synced | `Leader` reports only what a true majority has synced |
| Steps back one entry a round trip; never lowers a follower's position | `Feed` |
| Log on the heap, snapshots by count, swallows exceptions from apply | `LibraryLog`: entries are handles, and applying is ours |
| Never takes a founder back; shuts down on replaying its own removal | `Endpoint.NOBODY` |
| Whole-second timers; election timeouts with no backoff and little noise | `LibraryClock`, `LibraryTasks` |
| Ignores the term of a refused pre-vote, so the best log can stay unelectable | `Consensus.receive` |
| Ignores a whole append that begins before its commit index | `Consensus.append` |
| Counts learners toward the majority that keeps a leader in office | `Leader.heardPulse` |
| Can look up entries that it does not hold, after a restore | `Consensus.acknowledge` |

The last four came from reading its source, not from the trial. The pre-vote deadlock has a test that fails without the guard.

Without comments and imports, the `consensus` package is about 510 lines, and feeding, acknowledging and reads about 380,
which a core of our own would need too. That is under the limit, and the simulation has found no fault that the seams cannot mend.

## What we got wrong

The estimate for our own core counted work that we ended up doing anyway. What the library still does for us would
probably take fewer lines than its adapter. It stays because that part is the one most worth having others' tests behind,
and `Consensus` is all that a replacement would touch. `LibraryTasks` names five of its internal classes, so an upgrade needs
the long simulation.
