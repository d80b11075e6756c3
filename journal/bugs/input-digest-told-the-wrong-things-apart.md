# An input's digest missed executable bits, and told the same files apart

toolbox-11 and witness-3, found by two models that tested other tools and verdicts.

**How it showed.** A rerun from a copy that had lost an executable bit skipped that test, and cleared its failure. A rerun with the same files by row, as `v/{test}.bin`, cleared nothing.

**Cause.** The servers know an input by the digest of its whole upload. That covered no modes, and a rerun uploads only its own rows' files.

**Fix.** The digest covers which files are executable. An upload takes the digest of the input that it replaces, if its jobs get the same files from both. A repeat that is refused for its key does the same, since 0.4.0 worked out another digest for executables.

**Tests.** `FilesTest.aRerunIsTheSameTestIfItsJobGetsTheSameFilesAndModes`, and its namesake in `test_files.py`.

**Cost.** Such a rerun or repeat reads the earlier list of files. What a client of 0.4.0 uploaded with executables still equals the same files with none.
