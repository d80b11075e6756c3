# `logs --file` read files with the worker's groups

rights-1, found by a model that tested tokens and rights.

**How it showed.** Under `--job-user`, a token that could only submit printed a file of `root:root` with the mode 0440, which its job could not read. That could be the worker's own token.

**Cause.** The thread that opened the file took the job's user and group, but kept root's further groups.

**Fix.** `Account.actFor` gives the thread the account's own groups too, by the raw system call. A file that the job reads through one of its further groups is now shown as well.
The thread still has root's capabilities that do not concern files, which a few files under `/sys` heed.

**Test.** `test_a_file_is_read_with_the_groups_of_the_job_and_not_of_its_worker`.
