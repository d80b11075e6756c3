# IDs and epochs repeated when an absent server returned just after an old disk was trusted

Found by a model, as the second reader of [outages-8](outages-8.md), in the simulation.

**How it showed.** A was behind, and B and C committed a submission. B was cut off. C rebooted on an old disk and was trusted, which the manual forbids and which loses that submission.
B returned during the election. The next submission got the lost one's ID, in 16 of 20 runs with disks of 100 ms, and in 1 of 20 with disks of 1 ms. A grant repeated its epoch in the same way.

**Cause.** A roll call counts the voters that follow a leader, and not those that elected it. A and B had run without a break, so no branch began. Yet B then gave up the entry, which it did not know to be committed.

**What failed.** Counting only electors: epochs would skip after plain failovers, whenever an elector's ID was not yet logged.
The first fix kept a doubt in memory and passed it on in votes. It was lost if the electors' processes restarted, so the ID still repeated. And a tester, a model, saw epochs skip at a plain election
half a minute after a trust: a later poll, which changed nothing, began the doubt again from a term after the leader's.

**Fix.** The doubt is now the term itself. A replica that a trust lets go on, or whose floor it lowers, skips 500 to 749 terms beyond the best log. It votes in no earlier term, and the term is on its disk before it votes.
A leader whose term is 400 or more beyond the last roll call in its log begins a branch. So the doubt outlives any restart, and ends exactly when a roll call has acted on it. See `TrustTerms`.
The same skip keeps [two histories](parted-histories.md) from using one term.

**Tests.** `LostHistoryTest`: `norDoesAnOldDiskThatIsTrusted…`, `norIfTheElectorsProcesses…` and `aTrustCostsNoLaterSkip…`. The last two failed with the first fix. `PartedHistoriesTest` has the lowered floor.

**Cost.** Epochs skip once after such a trust, as they nearly always did. So they would after 400 elections in which no leader logged anything. Terms come in blocks of 100,000 that tell of a loss, so
a partition's 160th trust or so looks like one, and its sweeps need `squall waive --loss`. Larger blocks would leave too few of them. A vote loses a field, within peer protocol 6. Entries apply as they did.
