# A new `--at-most-once` sweep failed unrun in a cluster that was once restored (repair-1)

Found by a model that tested the operator's tools, with a sweep submitted while two of five servers rebooted.

**How it showed.** Up to 88% of its jobs failed as interrupted, though nothing had been lost.

**Cause.** A part counted as older than the last loss unless its home had welcomed the partition's present branch. But a reboot begins a branch too.

**Fix.** A partition remembers who has welcomed any branch since its loss. Just after a restore nobody has, so a home also stamps such a sweep with the time of the backup that it was restored from, and a partition from the same backup knows it for new.
Epochs still skip ahead as before, since any reboot may be on an old disk.

**Tests.** `LostNoticesTest.anAtMostOncePartIsSealedOnlyIf…` and the one after it.

**Cost.** The entry format 10. A part that arrives before its home has heard of a declared loss is still sealed, since it may have run.
