# A partition waits if its spare dies as its fourth voter

zoner-8, found by a model that tested healing across zones. **Open.** It loses nothing.

**How it shows.** Server c dies. Its spare dies too, in the 100 ms between becoming a partition's voter and c's removal. Two of four voters are no majority, so the partition waits until either returns, or both are declared lost.
One fault does the same, if a zone goes while a replica moves between two of its servers.

**Cause.** Members change one at a time, and a voter goes only once its successor is one.

**Why it stays.** To remove a dead c first would not mend the second case, and leaves two voters for as long. If one of those died then, c's return would no longer help, and [the restart rule](../restart-model) was checked for the present order.
Joint consensus has neither gap, but the Raft library lacks it. We built neither: a mistake there could lose data, and this bug costs an outage.

**Test.** `HealingTest.aPartitionServesThoughItsSpareDiesAsItsFourthVoter` is expected to fail, and also tries that command.

**Checked** by a second reader, a model, who looked for a small change. Between {a, b, c} and {a, b, s}, single steps pass through four voters or through two. Four wait if c and s are down, and two wait if b is, while a and s run.
So the other order only moves the gap.
