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
