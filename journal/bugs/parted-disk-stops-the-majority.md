# One disk of a parted history stops the two sound servers

log-2. Found by a model that tested replication. **Open.** Nothing is lost.

**How it shows.** Copies of all disks are once started by themselves, to see that they open. Later one server is put back from its copy. The two that hold all the work then answer nothing, and the status says of all three that they lack acknowledged work.

**Cause,** from reading. `PartedPeers` takes a parted peer's commit position for proof of acknowledged work, even if that history holds only leaders' own entries.

**Left to try.** Count a position as proof only if a caller's command was committed after the histories parted. To let the majority win would lose the one good copy after two disks were rolled back. There was no time for it.

**Test.** `GoneBackTest.oneDiskOfAHistoryThatTookNoCommandStopsNoMajority`, which is expected to fail.
