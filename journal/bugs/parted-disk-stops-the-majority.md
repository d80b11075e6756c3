# One disk of a parted history stops the two sound servers

log-2. Found by a model that tested replication. Nothing was lost.

**How it shows.** Copies of all disks are once started by themselves, to see that they open. Later one server is put back from its copy. The two that hold all the work then answer nothing, and the status says of all three that they lack acknowledged work.

**Cause.** `PartedPeers` took a parted peer's commit position for proof of acknowledged work, even if that history held only leaders' own entries.

**Fix.** Only *work* is proof: a command that changed something, a change of members, or an operator's word (`LastWork`). Callers' notes name the last work too. A parted copy is rebuilt once most replicas confirm that they hold all its work. One that has work of its own still keeps its data, and the status names the two sides.

**Wrong guesses.** To let the majority win would lose the one good copy after two disks were rolled back. And pulses alone come too late: a copy that had used the leader's term took its appends first, so appends now carry the term's ID.

**Tests.** `GoneBackTest.oneDiskOfAHistoryThatTookNoCommandStopsNoMajority`, and the two after it.

**Cost.** A position more for each replica in a pulse, and 5 bytes in an append. A server that returns deletes a copy that has moved a second later.

## If the old copy ran for longer

Two more causes, found by a model that ran the case with the false history lasting 8 s.

**A proof that the log "differs" stopped the servers that had that very entry.** They took it from the parted server's first pulse. A replica now ignores a peer's proof of an entry that it surely holds. Only a run on real processes shows this one.

**The directory's moves of leaders counted as work.** Both histories make them while a server is away, so each lacked work of the other. They are now upkeep. That alone would have been unsafe: servers take the directory with the higher version, so the false history's upkeep could have undone a revoked token. Each other change therefore begins a block of 256 versions, and upkeep stays within its block.

**Tests.** `GoneBackTest.norDoesOneThatWasFoundOutAfterItsUpkeepHadPassedTheNote`, and the one after it, which fails without the blocks.
