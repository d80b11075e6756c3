# A store whose `MANIFEST` had lost its end deleted its own files

Found by a tester, a model, who cut files of a lone server's data folder short.

**How it showed.** With `MANIFEST` cut to 60%, a start deleted every `.sst` and `.blob` file, and then neither served nor exited.

**Cause.** RocksDB takes a missing or zeroed end for a torn write. It opens the older state, and deletes the files that this does not name, before the log is compared with it.
If that state was the empty one, the comparison passed too.

**Fix.** After each flush and each opening, `store/FLUSHED` notes the number of the last flushed write. A store is first opened read-only, and is damaged if it ends before that write.
The only copy is then left as it is, and any other is set aside whole. The length of `MANIFEST` would not do as the mark, since a zeroed end keeps it.

**Test.** `RocksStoreTest.aManifestThatIsCutShortLosesNothing` and `…WhoseEndIsZeroed…`, at every length.

**Cost.** One more small sync for each flush, and a second opening at each start. An only copy now stops even if its log could have made up for the lost flush; deleting `FLUSHED`
in a copy of the folder tries that. A store of an earlier release has no mark until this one has opened it once.
