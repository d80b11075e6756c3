# review-4: any replica seemed to fit just after another server's start

Found by a reviewer, a model, who read the tests of `Room.mostToAdd`. It was not seen in a running cluster.

**Cause.** What a server needs for more replicas is capped by the total of a server that holds them all. One that has just started reports 0 for those that it has not measured. If it was the only such server, the cap was 0, and only the reserve stopped the copy.

**Fix.** A server that reports 0 for a replica for which another reports more is left out of the comparison.

**Tests.** Two cases of `MisjudgedSizesTest` gave 0 without the fix.

**Cost.** Until that server has measured, the uncapped estimate counts, so a move may start later.
