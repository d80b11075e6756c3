# Three cases in which the restart rule falls short

Found by comparing [the rule's limits](../../docs/replication.md#the-restart-rule) with the outcomes that the design requires.
The other limits break no promise, since they need most copies to be old.

A server acts only on its disk, its boot memory, its clocks and its messages. If those are the same in two runs, no rule can serve in one and wait in the other.

## A virtual machine is rolled back with its memory: no rule can mend it

Servers a and b are killed, and a's machine is saved. In one run c dies, and a and b start: they must serve within 10 s. In the other, a starts, commits with c, and is rolled back.
Then c dies, and a and b start: acknowledged work is lost unless they wait.

Server b was down throughout, all of a is what was saved, and c says nothing. Clocks differ no more than if the first run had taken longer.
Nor can a leave a trace with b before it commits, since a and c must serve while b is gone. Only the hypervisor knows, and a rollback with memory keeps the boot's ID.

## A copy of a single server from before its cluster grew boots alone: no rule can mend it

In one run a single server loses power and returns: it must recover by itself. In the other it is copied, grows to three, and the copy boots where no other server reaches it.

The copy is older than anything that growing could write, the reboot has cleared the mark, and no message comes. Any finite wait for callers, now 3 s, only sets how long the cut must last.
The configured number of replicas does not tell them apart, since a single server may be configured for three and never grow.

## Two servers wait for the third: each fix that was tried can lose data

Server c is away while b reboots and is trusted. Then a dies, and c returns. They wait for a, or for `cluster trust`. Two clauses stand in the way, and we took each out of [the model](../restart-rule.md).
Random walks, 310,000 to 390,000 for each variant, broke neither. These traces, written by hand, end with a replica that resumes from a stale mark and so has forgotten what it acknowledged. The present rule refuses their last move.

| Clause | Tried in its place | What breaks it |
|---|---|---|
| The trust voids the mark of the absent c | Spare a mark of which enough members that take part know an incarnation | C's disk moves and is trusted while a is away. B reboots, and is trusted while c is away. The copy that c left starts, and both vouch for it |
| If b's process has restarted too, c vouches only for the incarnation of b that it knows | Vouch for any later one | All reboot, and only b's disk gets the new terms. The others reboot again, and b begins empty on another machine, under a lower incarnation. Its old disk then starts where it was |

    play trusts=9 reboots=9 spareKnown=2 : C BACKUP, C RESTART #1, C TRUST A, B REBOOT, B TRUST C, C ROLLBACK #1, C HEAR A, C HEAR B, C RESUME
    play reboots=9 acceptLater=true : A REBOOT, C REBOOT, B REBOOT, B SWEEP, B FINISH, B REBOOT, B SWEEP, B FINISH, B BACKUP, A REBOOT, C REBOOT, B RESTART #1, B WIPE, B SWEEP, B FINISH, C SWEEP, C FINISH, B ROLLBACK #1, B HEAR C, B RESUME

This is no proof. The first trace needs an operator who gave `--moved` wrongly, and the second would fail if a mark listed the very incarnations that it succeeded.
But that would be two more clauses, in a rule whose holes random searches miss, to end a wait that loses nothing and that the status explains.

### A third attempt, which was undone

Commit 7f08e35e added those two clauses. A trust spared an absent member's mark only if the running members that knew it had also missed no term, and a mark named the very incarnation that it succeeded.
That ended the wait after one missed reboot, though not after two. Commit 6583ff87 has the model, with both clauses.

| Search, with up to five reboots, eight restarts and four lost disks | Walks | Result |
|---|---|---|
| Three voters, four trusts, and `--moved` given rightly | 318,695 | Safe |
| Five voters | 213,441 | Safe |
| With two spare servers and changes of members | 108,799 | Safe |
| No trust, and messages that arrive at any later time | 241,356 | Safe |
| `--moved` is given wrongly, and the copy that was left starts | 2,065 | A stale mark is resumed |

A reviewer, a model, pointed at the last row, which also takes a second trust, of another server. A wrong `--moved` could always lose data, but the present rule refuses this way.
We undid the change, since it bought the end of a wait that loses nothing with one more way to lose data. The second clause seemed sound, but alone does not end the wait.
`CounterexamplesTest` keeps the two cases that were written for it, `aTrustSparesNoMark…` and `aTrustedReplicaLearns…`.

**Closed.** All three lie outside the promises, and the guarantees state them. In the first two, [callers now find the servers out](../gone-back.md): see `GoneBackTest`. `RestartLimitsTest` holds the wait, and its end.
