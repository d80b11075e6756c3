# Two kinds of copy still deleted real files

warden-2 and warden-3. Found by a model that tested [the fix for copies](copy-deletes-the-real-outputs.md).

**How it showed.** A delete took the real cluster's outputs, at a copy that ran at the real path with no reboot, and at a clone of the volume that was mounted elsewhere.

**Cause.** The first had the original's boot memory, so it began no branch, and had no mark to hold by. The second had the same inodes, and we had left the path out to spare a rename.

**Fix.** A server in another folder ends its continuity, and the path counts.

**Tests.** `test_a_copy_at_the_real_path_holds_earlier_files_with_no_reboot`, and `RealContractTest.aCopyOfTheFolderIsAnotherHomeThoughItHasTheSameInodesOrPath`.

**Cost.** After a rename of all data folders, earlier files stay until `squall store adopt`.
