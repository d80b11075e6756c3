# Putting the latest disks back does not end the wait

log-3. Found by a model that tested replication. **Open.** Nothing is lost.

**How it shows.** All servers boot on old copies, and a note stops them. The operator puts the latest disks back, as the status says, with no reboot. They still wait. With a reboot at that step they serve.

**Cause,** from reading. The second history raised each server's mark. `Shortfall` compares that with the first history's log by rank alone, so most voters seem to have forgotten entries.

**Left to try.** Keep in the mark that its history was shown to lack a position, and drop the mark for a disk that has it. Work that the second history acknowledged must still count as a loss. There was no time for it.

**Test.** `GoneBackTest.theLatestDisksEndTheWaitWithNoReboot`, which is expected to fail.
