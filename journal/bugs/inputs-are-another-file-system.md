# A search of one file system left out a job's inputs

K2. It came with the first way of [dating every job's files](../input-times.md), whose author found it. No release had it.

**How it showed.** `find -xdev`, `cp -x` and `tar --one-file-system` did not enter an input. A suite that found its tests that way ran none, and passed unless it had a report.

**Cause.** Each input was an overlay, with a device number of its own.

**Fix.** The overlay is gone. Each running job has a copy in the cache, and a bind mount of it.

**Cost.** An input's size on the disk and in the page cache, for every slot.

**Tests.** `InputsTest.aSearchOfOneFileSystemFindsAnInputsFiles`, and `test_a_search_of_one_file_system_finds_an_inputs_tests`.
