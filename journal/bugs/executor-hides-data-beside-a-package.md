# An Executor's call finds none of the data beside its package

Found by a model that tested the latest fixes (sent-2). **Open.** It is the rest of [this bug](executor-hid-a-packages-data.md).

**How it showed.** A package listed the vectors in `../vectors`. It found one failure in the program and none as a call, though the worker had that folder.

**Cause.** A package's `__file__` leads to its shipped copy, which has nothing beside it.

**What was considered.** No fix was tried, for lack of time. Leading `__file__` home would read the package's data as it is now, and not as it was sent.
Links to the package's siblings would serve one level, but would also make unshipped modules importable.

**Test.** `test_a_call_finds_the_files_beside_its_package`, which is expected to fail.
