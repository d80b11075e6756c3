# A replica cannot trust its disk

## The problem

Raft assumes that a disk remembers. On a rented fleet it may come back empty, or from yesterday's image, and a replica cannot
tell an old disk from a current one. In a trial, plain MicroRaft lost 12,000 of 18,000 acknowledged commands when such a replica
voted while the only current one was away. SOFAJRaft lost as many.

## Options

The first draft had a restarted replica ask enough members to meet every majority, and store the best log that it heard of as a
floor for its votes. A bounded model checker broke it, and each simpler variant of what replaced it. Every trace is now played on
the real code in `CounterexamplesTest`.

| What broke | The clause that it gave |
|---|---|
| Of five voters, the leader that held a wiped replica's acknowledgement was not asked | Ask everyone |
| A vote asked for before a wipe was counted after it | Tie votes to a start |
| A stored floor was an unsynced tail, and all lost power | Never store it; poll again |
| An entry moved between disks during a slow poll | Poll twice, under unchanged start IDs |
| An uncommitted removal hid the real leader | Start from a committed membership |
| A promotion committed without the one voter that was asked | Ask learners too |
| A learner held the best log, and could not be elected | Non-voters get only committed entries |

[The manual](../docs/replication.md#the-restart-rule) explains the rule, and `RestartPoll` has it in full. Its price was that a restart waited for any absent
member, so at first a group voted out a member after 30 s of silence. That broke a promise, and [marks took its place](configured-majority.md), now with [incarnations](incarnations.md).

## What the model left out

- **Deleted copies.** A replica that has moved away must not answer as an empty one, or it could help two stale ones to a
  majority. We considered a new identity for each time that a server joins a group, but a wiped disk forgets its identity too.
  Instead it keeps the membership that removed it, and gives that as its log, which leads the poller to the real members.
- **Most disks empty.** The rule as checked would carry on from whatever is left, silently. An empty disk, unlike an old one,
  can be seen, so the poll waits for an operator.
- **Lost servers.** The declaration cannot go through the directory, which may have lost its majority too. It is a counter for
  each name, merged by gossip. A survivor that carries on alone begins a new era, because a returning copy may hold committed
  entries that the survivor never had.

## Evidence, and what we got wrong

The random simulation passed from its first run, which showed only that it needed testing itself. We planted 24 bugs, one at a
time. Seven got past both 200 seeds and the scripted tests of the time, among them a vote that is not spent, a term that is not
taken over, and a vote sent before its term is synced. Each now has a scripted test that catches it. Random faults seldom line up
for these: most clauses of the rule are held by scripted tests alone.

Reading the code found one that no run had. A server back from a long absence could hear that all the servers it knew were lost
before it heard of those added since, and carry on alone beside the real cluster. Losses are now taken only together with a
directory at least as new as the sender's.

A storm that heals every fault also hides what hangs while one lasts. The whole-system simulation, which leaves one in place, found
three such cases: a cut link between two leaders, a stalled leader that could neither commit nor hand over, and a leader that voted
a member out just as it lost its own majority.

## Marks that prove a loss

The poll [now waits](bugs/replicas-3.md) while most voters are empty or once had more than the best log. We added that to the model, and a check that the survivors of
a lost majority choose exactly one of them. All searches were random walks of 150 moves, of 20 to 70 s each, and none was exhaustive.

| Search | Walks | Result |
|---|---|---|
| Any number of three disks old or empty at once, with no reboot; the rule as it was | 316 | A later leader lacks a committed entry |
| The same with the new clause alone | 17,718 | Two leaders in one term, as two disks forgot their votes. So a start now takes the term of its mark |
| The same with both | 927,932 | Safe |
| A minority lost, on one machine each; also checked for recovery | 476,388 | Safe, and recovers |
| A minority lost, with moves between machines | 4,173 | Safe, but waits: see below |
| The same if an operator may accept a loss: three voters, five, and with changes of members | 917,275 | Safe, and recovers |
| With two trusts, for safety only | 609,465 | Safe |
| That a process restart stops no majority | 288,246 | Holds |
| Five voters of which most are declared lost, if a survivor keeps its mark | 4 | Nobody is chosen |
| The same if it gives up its mark, as it does | 183,394 | One with the best log is chosen |

The wait is of a leader that lost an uncommitted entry on another machine, and returns to the first before any new election, while another disk is empty. Its old mark
makes two of three. That cannot be told from a real loss, so it waits for `--accept-loss`.

Two changes came later: the mark also holds the entry that its disk is known to have lost, and [a loss is accepted only beyond the best log](bugs/loss-accepted-beside-a-hung-server.md).
We wrote the clauses into the model again, and this time kept it, in [restart-model](restart-model). Each search took 25 s. They had three voters, and up to five old or empty disks at once, on which a mark could show it.

| Search | Walks | Result |
|---|---|---|
| With no wait for a forgetful majority | 232 | A later leader lacks a committed entry |
| If the mark forgets the lost entry once the replica has joined | 5,783 | The same, after a second old disk |
| The rule as it is | 361,555 | Safe |
| The same with two reboots | 326,082 | Safe |
| If a whole loss is accepted at any time | 4,487 | A later leader lacks a committed entry that a replica held when it was accepted |
| If only what lies beyond every log is given up, as now | 339,427 | Safe |
| The same with five voters | 28,045 | Safe |
| With a spare server and changes of members, and no loss accepted | 45,613 | Safe |
| A minority lost, with moves and reboots, if an operator may accept a loss | 46,919 | Safe, and recovers |

The model still leaves out what follows the choice of a survivor, snapshots, and the sole voter's wait, which only delays a poll.
