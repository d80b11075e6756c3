# A restored cluster never freed the files of a lost original

steward-8, found by a model that tested the operator's tools.

**How it showed.** An old job was deleted in the restored cluster, and its output stayed for good.

**Cause.** A cluster deleted only in its own folder. The original may still run, so only an operator can allow more, and no command took that word.

**Fix.** `squall store adopt` does (`Adoption`), as [for a copy](copy-deletes-the-real-outputs.md). The original's pins become guests' pins, so its backups stay whole until each is unpinned. It is refused if the original has written a position in the last minute.

**Test.** `AdoptionTest`. The test that was expected to fail gave no such word, and so asked for what `aRestoredClusterReadsTheOriginalsObjectsAndNeverDeletesThem` forbids.

**Cost.** One command after a restore.
