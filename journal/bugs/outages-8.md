# outages-8: epochs skipped when a leader changed while replicas moved

Found by the models that searched 0.2.0 for bugs.

**How it showed.** Epochs skipped when a leader changed just after a voter was removed, though nothing was forgotten. None repeated.

**Cause.** The logged roll call follows a change of members a tick later, so a new leader that heard two of three was judged against four voters.

**What would not do.** Judging by the new voters alone is unsafe. A leader that was elected on old copies may remove a voter and die before its own roll call is logged, and the next would find
a majority unbroken that the lost history never needed. Logging the smaller roll call before the removal is safe only if that very removal is the next change, and nothing orders the two.

**Fix.** A first roll call names its term and that of the last change of members, and the state keeps the former. A majority of the present voters counts only if the change is no later than the last such term.

**Why that is safe.** The leader that made the change has then been judged, and that covers every history which parted from this one before its election. One that parted later either lacks a committed entry, and
then its own leader could show no unbroken majority and began a branch; or it first committed under the present voters, the ones just before, or the ones just after. Those differ by one server, so each majority of them shares a replica
with a majority of the present voters. The restart rule's model has no roll calls, so this is an argument and not a search.

**Tests.** `MovingReplicasTest`, of whose 200 seeds one in eight skipped; `BranchesTest.aRemovalCountsOnly…`, which also holds the unsafe case; and the audit no longer excuses skips in `move-under-fire`.

**Cost.** Three small fields, in entry format 5 and image format 6. Epochs still skip if a leader removes a voter and dies before any roll call of its own is logged.

## A second reading

Another model looked for a history in which this rule repeats an ID or an epoch, and found none.

**By reading.** What the rule accepts, the old one would have accepted had the changing leader logged one more roll call, of the new voters, right behind its change. So it is as safe as the old rule, provided that
each change is made by the leader of the term that it names. The changes that are not, and the cases near them:

| History | Why it branches |
|---|---|
| `remove --lost` leaves one survivor | Its membership has a term above every logged roll call's, so it is judged against the old voters |
| A restore, whose terms start again | Every continuity ID is new |
| A leader on old copies changes members and dies before its roll call | The change is later than the last logged roll call |
| A refused roll call is sent again after a change | It names the later change |
| A voter is removed, deletes its copy and returns | It has a new continuity ID |
| Two histories use the same term | The rule compares terms within one log only |

**By search.** 465 simulated runs of 70 random steps, on 2 partitions and up to 5 servers: cuts, kills, reboots, one or two old disks, added and removed servers, and in half of the runs `cluster trust` for any disk.
No ID or epoch came twice in 134,000 grants. That is weak evidence: in the 135 runs that counted, the new rule decided only 8 roll calls. The search is not kept.

Fourteen runs ended early. In twelve a server halted, as its leader lacked a committed entry. In one a leader halted in `Feed.send`, on an index beyond its log, and in one two replicas' hashes differed.
Those two had old disks and trusts, and end alike without this rule. None was traced to its cause, so it is not shown that each lay outside the guarantees.

**What it did find** is older, and needs no change of members: [an unbroken voter may not have elected the leader](trusted-disk-repeats-ids.md).
