# A lease of 30 s ran out after 27.9 s

Found by seed 71006624 of the simulation, whose check allows 2 s. Open: the cause is not known, nor whether the product or the check is wrong. It was not shown on real processes.

It fails alike with and without the undone fix of [fleet-12](fleet-12.md).

**Test.** `SeedsTest.aLeaseLastsItsTime` runs that seed, marked as a known issue.
