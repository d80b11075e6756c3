# t4-operator-4: `remove --wait` gave up in an outage, or waited for ever

Found by a tester, a model, who killed all servers for 15 s during a removal.

**How it showed.** The command exited with 3, though the removal went on. If it was asking the removed server, and missed the 2 s in which that one still showed leaders, it never returned.

**Cause.** Its loop did not sit out outages, and it took a server that heard no leader for one that was cut off.

**Fix.** It waits as other commands do, and [the server](t4-operator-3.md) decides whether its list can be believed.

**Test.** `ClusterRemoveTest`. Cost: none.
