# A loss during a move was not marked

Found by a tester, a model, who crashed a new voter just after its promotion, and then lost two of the old ones.

**How it showed.** The survivors' logs ended at four voters. With one server lost and one emptied, or two emptied, the cluster went on with no mark of a loss, and a gate passed a test whose rerun had failed.
The first form came with the fix of [the paused leader](paused-leader-hides-a-loss.md) or its neighbours, as f32f5017 marked it in four runs. We did not trace why. The second was in f32f5017 too.

**Cause.** Two of four are not most. But they are most of the three that the move leaves, and can commit that change's successors by themselves.

**Fix.** Half of the voters count as most, if they are at least two.

**Test.** `OldDisksTest.halfOfFourVotersMayHaveCommittedMore`.

**Cost.** Two empty disks of four now wait for an operator, and mark a loss, even if nothing was lost.

**Open.** Seed 91026915 shows that cost with only one damaged disk. The directory had made a fourth voter of a server that was cut off, and so held no copy yet. Both then counted as empty, and the directory waited for `remove --lost`, while the partitions served.
It came in the last run, so no fix was tried. The rule stays, as a false pass is worse than this wait.

**End.** Only groups with fewer voters than the configured replicas now promote an absent member, so a directory that grows from three to five waits for each copy (`DirectoryVotersTest`). With five replicas configured, a group that grows back from three can still do so. `OpenSeedsTest` is gone, as other changes moved its seeds. At 28fd714a seed 91026915 fails, and with this fix alone it passes.
