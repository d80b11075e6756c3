# Folders lost their times, so `make` passed on an old build

user-1 and user-2. Found by a model that tried a release as an engineer would.

**How it showed.** A target that is a folder was stale at home, and current in the job. A rule that depends on an input's folder did not run again when the worker had that input cached.

**Cause.** Only files' times travelled. A folder had the time at which it was first unpacked.

**Fix.** [Folders' times travel](../input-times.md#folders) with inputs, `--file`, outputs, `fetch` and `reproduce`, in both clients, and are dated with the files at every start.

**Cost.** About 11 bytes for each folder. A folder that an earlier release stored counts as the newest of the job's files, as it did.

**Tests.** `InputsTest.foldersAreDatedLikeFilesAtEachStart` and the two after it, `test_a_stale_folder_stays_stale`, and `test_a_tree_comes_back_as_it_went_and_a_damaged_file_is_named`.
