# Deeply starved servers still lose some healthy leases

What is left of limits-1 and limits-2. Open. Found by the model that made [the fix](../being-slow-cancels-nothing.md), as it repeated the case.

**How it shows.** With a third of the processor time that 10,000 machines took, for 60 s, three runs lost 0, 3,093 and 325 leases of 250,000. The rig fell behind in the first and the last. Before the fix it was 180,260.
All workers stayed connected. In the second run the leases ran out just after the cores came back. With a sixth, 107 were lost, and the rig reported requeues of up to 66 s, though it had itself fallen behind.
**The changes for speed since 8876b719 may have made it worse.** With 13,200 machines, [five runs of seven](../a-shorter-log.md#why-it-was-taken-out) with them lost 89 to 3,972 leases, and none of three without.
That fleet is large enough for [turns](../taking-turns.md), which are the next suspect. With 10,000 machines, one run with the changes lost none.

**Cause. Not traced.** A tick is made at the leader. A renewal first waits in its socket, its front, and the replicas' loops of two servers. If that takes 25 s the ticks pass it, and with commits that slow no grace is left.
The simulation loses leases once each task takes 20 ms, and those loops fall ever further behind.

**Left to try.** Let renewals pass other work in the replicas' loops and in the stream between servers. Rest the loops that only admit work while applying is behind. Take one commit off the grace, and not two.

**Test.** `StarvedClusterTest.leasesAndPromiseFiveOutlastLoopsThatFallEverFurtherBehind` is expected to fail.
