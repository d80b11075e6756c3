# An input's digest missed executable bits, and told the same files apart

toolbox-11 and witness-3, found by two models that tested other tools and verdicts.

**How it showed.** A rerun from a copy that had lost an executable bit skipped that test, and cleared its failure. A rerun with the same files by row, as `v/{test}.bin`, cleared nothing.

**Cause.** The servers know an input by the digest of its whole upload. That covered no modes, and a rerun uploads only its own rows' files.

**Fix.** A set has a second digest, `sha256WithModes`, which covers the executable bits. A rerun's upload names the input that it replaces in `countsAs`, if its jobs get the same files from both.

**Tests.** `FilesTest.aRerunIsTheSameTestIfItsJobGetsTheSameFilesAndModes`, its namesake in `test_files.py`, and `FilesTest.jobsWithDifferingInputsGetTheirFirstIdsAfterAnUpgrade`.

**Cost.** Such a rerun reads the earlier list of files. A key's record is 16 bytes longer if it has uploads. Under a key that a client of 0.4.0 uses, other modes still get the first IDs, since that client tells none.

**What the first fix broke,** as a model that tested it found.

- A rerun failed if the original's list lay in a dead store (bailiff-2). It now goes on after that wait, as another test.
- It changed the meaning of `sha256`, which is part of every key's stored digest, so keys of 0.4.0 got 409 on their repeat (bailiff-3). A second try in each client covered only some calls. Now `sha256` is as it was, a key's digest goes on with one of the modes, and a digest that lacks that part matches one that has it. The second tries are gone.
- For its second try, `submit_all` listed every job's files before it uploaded any. That held all those lists in memory, and broke a generator that writes each job's file in turn. `test_each_jobs_inputs_are_stored_before_the_next_job_is_made` shows it.
- At first the second digest differed even with no executables, so a rerun by a client of 0.4.0 cleared nothing (porter-4). With executables it still clears nothing, as in 0.4.0. Test: `FilesTest.anOlderClientsUploadIsTheSameTestUnlessItsModesAreSeenToDiffer`.
