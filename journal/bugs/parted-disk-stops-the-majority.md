# One disk of a parted history stops the two sound servers

log-2. Found by a model that tested replication. Nothing was lost.

**How it shows.** Copies of all disks are once started by themselves, to see that they open. Later one server is put back from its copy. The two that hold all the work then answer nothing, and the status says of all three that they lack acknowledged work.

**Cause.** `PartedPeers` took a parted peer's commit position for proof of acknowledged work, even if that history held only leaders' own entries.

**Fix.** Only *work* is proof: a command that changed something, a change of members, or an operator's word (`LastWork`). Callers' notes name the last work too. A parted copy is rebuilt once most replicas confirm that they hold all its work. One that has work of its own still keeps its data, and the status names the two sides.

**Wrong guesses.** To let the majority win would lose the one good copy after two disks were rolled back. And pulses alone come too late: a copy that had used the leader's term took its appends first, so appends now carry the term's ID.

**Tests.** `GoneBackTest.oneDiskOfAHistoryThatTookNoCommandStopsNoMajority`, and the two after it.

**Cost.** A position more for each replica in a pulse, and 5 bytes in an append. A server that returns deletes a copy that has moved a second later.
