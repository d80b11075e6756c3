# Three cases in which the restart rule falls short

Open. Found by comparing [the rule's limits](../../docs/replication.md#the-restart-rule) with the outcomes that the design requires. `RestartLimitsTest` shows each, marked as a known issue.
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

## Two servers wait for the third: mended, but for two missed starts

Server c is away while b reboots and is trusted. Then a dies, and c returns. They waited for a, or for `cluster trust`. Two clauses stood in the way.

| Clause | What failed in its place | Now |
|---|---|---|
| The trust voided the mark of the absent c | To spare every mark that running members know. C's disk moves and is trusted while a is away, b reboots and is trusted while c is away, and both vouch for the copy that c left | It is spared only if those members have also missed no term. A trust skips terms, so b's disk shows that a has missed one |
| If b's process had restarted too, c vouched only for the incarnation of b that it knew | To vouch for any later one. After all have rebooted twice the order can repeat, and an old mark pass for the latest | B's mark names the very incarnation that it succeeded, and c vouches if that is the one it knows |

Both rest on the same fact as the rest of the rule: a poll that ends without a trust is recorded by a member of every majority, which then knows neither the old incarnation nor the one before it.

**The model** has both clauses, and is in the history under `journal/restart-model`. In these searches of 30 s, the machine that a disk has left reboots before that disk is trusted, as `--moved` demands.

| Search, with up to five reboots, eight restarts and four lost disks | Walks | Result |
|---|---|---|
| Three voters, four trusts, and every start on another machine | 318,695 | Safe |
| Five voters | 213,441 | Safe |
| With two spare servers and changes of members | 108,799 | Safe |
| No trust, and messages that arrive at any later time | 241,356 | Safe |
| No trust, checked for recovery, and that a restart stops no majority | 492,728 | Holds |
| As a control, if a trust voids no mark at all | 10,198 | A stale mark is resumed |
| If the machine does not reboot, and the copy is started there | 2,065 | A stale mark is resumed |

**Tests.** `ProcessRestartTest.oneOfThoseLeftWasAwayWhileTheOtherRebooted…`, and in `CounterexamplesTest` `aTrustSparesNoMark…` and `aTrustedReplicaLearns…`.

**Cost.** A field in the mark and one in a poll's answer, within peer protocol 6. And the last row: a `--moved` that was given wrongly could always lose data, and now can in one more way.
That takes a second trust, of another server, whose disk has nothing of the first one's term.

**Still open.** If b starts twice without a mark while c is away, and b's process restarts again before c has heard it, they wait. A safe rule may exist, but b has forgotten what c knows,
so every server would have to keep a list of every other's past incarnations.
