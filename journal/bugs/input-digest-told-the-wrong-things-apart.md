# An input's digest missed executable bits, and told the same files apart

toolbox-11 and witness-3, found by two models that tested other tools and verdicts.

**How it showed.** A rerun from a copy that had lost an executable bit skipped that test, and cleared its failure. A rerun with the same files by row, as `v/{test}.bin`, cleared nothing.

**Cause.** The servers know an input by the digest of its whole upload. That covered no modes, and a rerun uploads only its own rows' files.

**Fix.** The digest covers which files are executable. An upload takes the digest of the input that it replaces, if its jobs get the same files from both. A repeat that is refused for its key does the same, since 0.4.0 worked out another digest for executables.

**Tests.** `FilesTest.aRerunIsTheSameTestIfItsJobGetsTheSameFilesAndModes`, and its namesake in `test_files.py`.

**Cost.** Such a rerun or repeat reads the earlier list of files. What a client of 0.4.0 uploaded with executables still equals the same files with none.

**What the fix broke,** as a model that tested it found. A rerun failed if the original's list lay in a dead store (bailiff-2). It now goes on after that wait, as another test.

**Open** (bailiff-3). A key of 0.4.0 is refused on its repeat if it made a rerun with `--input`, or jobs with differing inputs that hold executables. The second try sees only a submission's first job, and reruns and `submitAsync` have none. The fix stays, since the old bug was a false pass. Left to try: send the digests of 0.4.0 in a second try of every such call. `FilesTest.jobsWithDifferingInputsGetTheirFirstIdsAfterAnUpgrade` is expected to fail.
