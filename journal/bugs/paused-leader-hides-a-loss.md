# A leader that was paused through a loss went on in its old term

Found by a tester, a model, who froze a leader, failed a rerun on the other two voters, declared one of them lost, and gave the other an empty disk.

**How it showed.** When the leader woke, `wait --with-reruns` passed the sweep, and three new jobs got the IDs of acknowledged ones.

**Cause.** The emptied replica skips to a term of loss only if no leader is in place, and took the woken leader's own word for that.

**Fix.** A leader counts as in place only if a majority that takes part is in its term.

**Test.** `OldDisksTest.soDoesALeaderThatWasPausedMeanwhile`. It must cut the leader off as well: its first form passed without the fix, as the simulated leader woke to messages of the later term.

**Cost.** None known. Where lost and forgetful voters are most, no true leader can be in place without them.
