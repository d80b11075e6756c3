# Servers that have gone back in time

## The problem

[The restart rule](restart-rule.md) is safe while at most a minority of a group's voters has lost data or is unaccounted for. Beyond that, four tests showed wrong answers or the wrong servers stopping:

| Case | What happened |
|---|---|
| A machine is rolled back with its memory, while the only current copy is away | Acknowledged jobs got 404 |
| A copy of a single server, from before its cluster grew, boots alone | It served old data |
| An old disk is trusted while a server is away whose history had a trust too | The two that had served stopped, in 2 runs of 7 |
| All disks are put back, and a server that joined later returns | Replicas differed, on 12 seeds of 12 |

They have one cause. An entry was known only by its term and index, and a history that goes back uses both again.

## What no rule can do

A server acts on its disk, its memory, its clocks and its messages. If those are the same in two runs, it cannot serve in one and wait in the other.

- **A rollback with memory.** Servers a and b are killed, and a's machine is saved. In one run c dies, and a and b start: they must serve. In the other, a starts, commits with c and is rolled back, and then c dies.
  Server b was down throughout, all of a is what was saved, and c is silent. Two of three copies are gone, which is no minority.
- **Old disks that are a whole cluster.** A single server that lost power must recover by itself. Its copy is older than anything that growth could write, and hears nobody.
  The same goes for all founders put back together, and for a server that was long away beside founders whose disks are old or empty: none has heard of the servers that came later.

So proof must come from someone who was there: a caller, or a server that returns.

## Options

| Option | Why not |
|---|---|
| Reissue tokens when a single server grows | It strands running workers, and covers one case |
| Ask the hypervisor for its generation ID | It covers one case, on some platforms, and we cannot test it |
| Callers show a term and an index | The new history ticks on, and soon passes that index in the same term |
| Callers show the time of their last answer | A machine's clock goes back with it |
| Unsigned positions, with only their holder refused | A server that lists only itself cannot tell a false one from a true one. And the next caller gets the wrong answer |
| A position in every message | It would cost the hot path bytes and objects |
| A random ID for each term, and signed positions on the connection | Taken. It is close to PostgreSQL's timelines and Couchbase's failover logs |

## What we chose

[The manual](../docs/replication.md#histories) has the rules. These are the reasons for the less obvious ones.

- **A signature makes a position proof,** so one caller stops a partition for all, even for those that remember nothing. A restored cluster has a new secret, so earlier positions mean nothing to it.
- **The check rides on the caller's own call,** and the leader compares in memory. Only one that lacks the position asks a majority whether it still leads, since a deposed leader lacks later entries too.
- **Operators' decisions are ordered by the clock.** Terms cannot order two trusts in histories that know nothing of each other. With a wrong clock, the group asks for one more `--accept-loss`.
- **A server issues at most 500 positions a second.** Past that, a caller's may be some seconds old, and the newest is with another caller.

## What we got wrong

- We first let any signed position stop a group. But a stray copy signs with the same secret, so its callers would have stopped the real cluster. Positions of former voters now count for nothing.
- We then told former voters by the index of their membership. `GoneBackTest.neitherSuchACopy…` failed: the copy heard the real directory, added learners, and so had the later membership. Only a change of voters counts now, and the copy can promote nobody.
- A stray copy that had changed 30 settings had the higher version of the directory, and the real servers took it for news. Versions now skip when a single server grows. A cluster that grew under an earlier release lacks that lead.
- In the first design the returning server stopped as soon as most had parted from it. After a rollback it holds the only good copy, so it now stays until an operator has chosen.
- `--accept-loss` at first did nothing until a caller had shown the loss. An operator who knew of it and ran that early got exit code 0 and no mark of a loss, and the first caller stopped the server all the same. The word now counts by itself.
- Recovery read only memberships' bodies from the log, so a restart forgot the terms' IDs and sound replicas stopped. 68 of 293 tests failed.

## Evidence

`StormTest` now carries positions from server to server every 50 ms, and no seed stops a server or a group. `faults/test_gone_back.py` has a worker, the Python client and the command each find out real servers.
On 0.3.0 all three fail, and the client is told 482 times that its job does not exist.

[The model](restart-model) gained what each replica knows to be committed, the rule on votes, and a check that no two replicas part. It has no callers, no order of trusts and no lost servers: `GoneBackTest` holds those.
Each search was 20 s of random walks, with `terms=9 entries=4 restarts=4 reboots=4 backups=2` and the options below, as in `java journal/restart-model/Check.java walk OPTIONS`.

| Search | Options | Walks | Result |
|---|---|---|---|
| Old disks are trusted; the rule as it was | `losses=2 trusts=3 wrongTrust=true live=false strict=false hosts=1 holdsCommit=false` | 30,783 | A voter elects a leader that would stop it |
| The same, as it is | Without `holdsCommit` | 81,995 | None does |
| A minority lost | `losses=3 hosts=1` | 60,024 | Safe, none parts, and it recovers |
| With moves and right trusts | `losses=3 trusts=2 honest=true live=false` | 62,441 | Safe, and none parts |
| Five voters | `losses=3 n=5 hosts=1` | 18,106 | Safe, none parts, and it recovers |
| With changes of members | `losses=3 spares=1 changes=3 hosts=1 entries=6` | 33,376 | The same |

## What is left

- Until someone with proof arrives, other callers are answered from the old data. The command [keeps its positions in a file](bugs/command-kept-no-note.md).
- A leader that is resumed from a live snapshot may carry on in its term, if a voter that has heard nothing since still follows it. A position of that term shows the loss only until the new history is as long.
- A position names about 30 groups, those that answered last. The command gets and keeps as many as name them all. A log remembers 256 terms, and none from before this design.

## Two losses that went unmarked

A gate must not pass over a failing rerun that was lost. Two ways to lose one left no mark.

- **A restore** lacks all that came after its backup. It now counts as a loss, so earlier sweeps need `waive --loss`. See `BackupTest`.
- **A rebooted disk beside a lost server and a lagging one** may be old, and only the lost server could have told. That is the same, to those that are left, as a power cut after which one server is declared lost.
  So both now count as a loss, unless the rebooted disks were trusted first. The status offers that first.

## Three limits that stay

- **Zones of three, one and one server.** To outlast the large zone, the two single servers must be able to change the directory alone. To outlast those two, the large zone must. The sides share no server, so in a cut each could
  revoke tokens unknown to the other. We keep the zone. Two of the directory's three voters are no minority.
- **Epochs skip.** Fencing needs them only to rise and never to repeat. A partition that cannot prove that it forgot no grant [must skip](ids-and-epochs.md), and `attempt` counts exactly.
- **Two servers wait for the third,** if one missed the other's reboot. It cannot vouch for that disk, and the wait loses nothing. We have no proof that it is needed, but [each of three ways to end it](bugs/restart-rule-limits.md) lost data in the model.
