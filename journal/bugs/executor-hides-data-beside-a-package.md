# An Executor's call finds none of the data beside its package

Found by a model that tested the latest fixes (sent-2). **Open.** It is the rest of [this bug](executor-hid-a-packages-data.md).

**How it showed.** A package listed the vectors in `../vectors`. It found one failure in the program and none as a call, though the worker had that folder.

**Cause.** A package's `__file__` leads to its shipped copy, which has nothing beside it.

**What was considered.** Nothing was built. By reasoning, each way leaves a false pass, and the first two also break calls that work now.

| Way | What it leaves, or breaks |
|---|---|
| Lead `__file__` home, if the package there is unchanged | Calls that write in their package then share one folder. After any edit, the calls that still wait find nothing again |
| Link the package's siblings beside the copy | `rglob` and `os.walk` follow no link, so a search from above finds nothing. What a call writes beside the package lands on the shared disk |
| Refuse by name, from an audit hook on searches | `if folder.is_dir()` and child processes raise no event. A folder that the program lacks too would be refused |

The first two also do nothing for a worker with no shared disk. Left to try: the hook, with the names of the package's siblings shipped, so that it refuses only what the program would have found.

**Test.** `test_a_call_finds_the_files_beside_its_package`, which is expected to fail.
