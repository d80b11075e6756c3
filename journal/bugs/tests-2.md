# A disk that filled between two questions for hints went unnoticed

Found by the models that searched 0.2.0 for bugs.

**How it showed.** In the simulation, 1 to 4% of submissions made half a second after the disks filled entered the log and got 503 after 4 s, not 429.
`DisksTest` passed only by the luck of its ten seeds.

**Cause.** A partition held a front's question for hints until the disk's state differed from that at the moment of parking. A change between one answer and the
next question was thus no news, and waited out the hold of 1.5 s.

**Fix.** The question carries what its asker last heard, and is held only while that is still true.

**Test.** `DisksTest.halfASecondAfterIdleDisksFillTheFirstSubmissionIsRefusedOutright`, now over 300 seeds.

**Cost.** One more field in a query between servers. Nothing is stored.
