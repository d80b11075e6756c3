# IDs and epochs repeated when an absent server returned just after an old disk was trusted

Found by a model, as the second reader of [outages-8](outages-8.md), in the simulation.

**How it showed.** A was behind, and B and C committed a submission. B was cut off. C rebooted on an old disk and was trusted, which the manual forbids and which loses that submission.
B returned during the election. The next submission got the lost one's ID, in 16 of 20 runs with disks of 100 ms, and in 1 of 20 with disks of 1 ms. A grant repeated its epoch in the same way.

**Cause.** A roll call counts the voters that follow a leader, and not those that elected it. A and B had run without a break, so no branch began. Yet B then gave up the entry, which it did not know to be committed.

**Fix.** A replica that is trusted while a member is absent says so in its votes, until a later leader has committed a command. A leader that has such a vote, its own included, always begins a branch. See `Hearsay`.
Counting only electors was rejected: epochs would skip after plain failovers, whenever an elector's ID was not yet logged.

**Tests.** `LostHistoryTest.norDoesAnOldDiskThatIsTrusted…` failed in five of its six seeds, with or without the fix of outages-8. `aTrustCostsNoSkipInLaterElections` fails if the doubt never ends.

**Cost.** One field in a vote and one in a roll call, within peer protocol 5 and entry format 5. Epochs skip after such a trust, as they nearly always did.

**Still open,** as `LostHistoryTest.norIfTheElectorsProcesses…` shows, which is expected to fail. Left to try: store the doubt beside the vote. The doubt is kept in memory. It is lost if the trusted server's process restarts before it votes, or if those that know of it restart before any roll call is logged. The absent server must still return within the next election.

**Leads, untraced.** That reader's search made 465 random runs with changes of members, up to two disks put back at once and, in some, every server trusted blindly. No ID or epoch repeated.
Twelve halted with "leader lacks committed entry", three of them with no trust. With blind trust, one halted in `Feed.send`, and in one two replicas' hashes differed.

**A skip that this fix causes, still open.** A tester, a model, saw epochs skip at a plain election half a minute after a trust, in the audit and in a script. It needs writes under way at the reboot.
By reading, a later poll, which only lowers the floor, begins the doubt again from a term after the leader's. A skip is harmless and a repeat is not, so the fix stays. `LostHistoryTest.aTrustCostsNoLaterSkip…` is expected to fail.
