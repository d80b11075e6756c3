# The log was trimmed before its time

**Found** by a model that read the rule for trimming, to make the log shorter.

**How it showed.** The manual says that a server needs a snapshot once it has been away for longer than `raft_log_keep`. One that was away for only 70% of that could need one for every partition. Nothing was lost, but its repair took far longer.

**Cause.** A round of trimming began at 130% of that age and went down to 70%, whoever still lacked the entries.

**Fix.** What another server lacks stays for the whole time, unless the log is over its cap. See [a shorter log](../a-shorter-log.md).

**Test.** `DiskTest.aServerThatIsAwayForLessThanEntriesAreKeptNeedsNoSnapshot`, which failed at two of its six moments without the fix.
