# A process restart is a pause

## The problem

[Tickets](configured-majority.md) showed that a disk had not run on another machine: each member issued each other one a random number.
About one seed in 10,000 then waited for ever, with one server gone and another's process restarted. We printed the polls of three:

| Seeds | Cause |
|---|---|
| 29506478, 40011743 | A successor was promoted, so a majority needed it. The restarted replica had been killed before a pulse brought the successor's ticket |
| 40000371 | A poll of the replica's previous boot arrived seconds late, and withdrew the ticket that it had been given since |

We had guessed the first, and not the second. Reading the rule with both in mind gave four more of the kind: a restart just after a poll has
ended, one below the floor, one by a member that was away for a whole change of members, and one just after a removal. All have one root.
A ticket had to travel to its holder *after* the poll, could not be passed on, and had no order.

## Options

| Option | Verdict |
|---|---|
| Hand tickets over in the poll | Mends a restart just after a reboot. A successor still cannot vouch for a member that it never met, and a late poll still does harm |
| Remember each member's random start ID | A late message brings an old one back, and then vouches for an old mark |
| A counter for each replica, kept on disk | Needs a synced write before each answer to a poll, so a full disk would stop others |
| Ordered incarnations, kept in the marks and merged by gossip | Chosen. They are the crash vectors of Michael, Ports, Sharma and Szekeres (2017) |

Marks are lost when all reboot, and the order with them. So an incarnation begins with a term, which disks do keep. A poll that finds no
majority taking part moves to a new one, which costs nothing, since an election is then due anyway.

## What the model checker broke

We rewrote the model's poll with both rounds, incarnations, trust, and messages that arrive at any later time. It also checks that a process
restart never stops a majority that was taking part. Its source is in [restart-model](restart-model).

| What broke | The clause that it gave |
|---|---|
| A replica outbid an abandoned incarnation of its own, told nobody, and moved. The news arrived late and revived its old mark | Such a mark is valid only once a majority has recorded the incarnation |
| A mark below its floor named a member that had been removed unawares, and which vouched for it | Some log among those that vouch must reach the floor |
| With the clause taken out: an old mark spread its own incarnation | A replica tells nothing while it polls with a mark |
| Likewise: all others rebooted, and so knew of no incarnation at all | A new term voids those of all members that have not joined |
| Likewise: a replica resumed without its floor, and voted for a short log | The mark holds the floor |

The second took 331,000 walks to find, after we had built the rule. The final rule passed these searches:

| Search | Size |
|---|---|
| Three replicas, no elections, two moves between machines and an old copy | 10.8 million states, exhausted |
| Walks of three replicas, with six restarts and six lost disks, also checked for recovery | 548,000 |
| The same with two trusts, for safety only | 566,000 |
| With two spare servers and six changes of members | 1.0 million |
| Four or five replicas, with and without changes of members, for safety only | 856,000 |
| That a restart stops no majority: three, five, and with changes of members | 312,000 |

The model leaves out lost servers and snapshots, and syncs a term at once. No search failed without the clause that both rounds must show the
new incarnation; we keep it on the strength of the argument in `RestartPoll`.

The simulation now reboots a server just before the lasting fault, delays its polls, and kills processes just after delicate steps. With
tickets, 4 of 2,400 seeds then fail. `ProcessRestartTest` has each case.

## Trust in a disk that was moved

With tickets, the server that was absent during a trust vouched for the old mark until it rebooted, and one voice against it was ignored.
Now any server that knows better voids the mark, and the absent one knows better after one pulse from any of them.

One case is left, and no rule can close it. A is absent. B moves, is trusted, and commits with C. Then both die, A returns, and an old copy
of B starts on the machine that it left. Every byte on A and B is what it would be if C had died at the start and B's process had restarted.
There the cluster must serve. So [trust in a moved disk is refused](bugs/replicas-4.md) until the operator says that no copy is left.

## What is left

- A server vouches only for the very incarnation that it knows, or if it knows none. One that missed a reboot, and has heard nobody since,
  cannot vouch. Accepting any later incarnation would serve there, but safety would then rest on the order surviving every loss of power.
- If a poll's result is voided by another's new term, that replica draws again when it hears so. A restart before then needs a full poll.
- Should all reboot twice before any other disk has the new term, the order can repeat. An old mark would then also need a message that outlived its sender's reboot.
