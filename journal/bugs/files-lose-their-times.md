# `make test` passed broken code on an old build

Found by a model that tried real workloads (field-1).

**How it showed.** A folder was built at home, and a source was then broken. At home `make` rebuilt and failed. In a job it ran the old program, and passed.

**Cause.** No time travelled with a file, so the order of writing on the worker decided what was stale.

**Fix.** `StoredFile` and `File` carry `written_ns`. Digests leave it out, so a rerun or a repeated submission still has the same files. What is cached or stored once goes by the times too: the key of a worker's cache, and `timed_files_digest` for shipped files.

**What failed.** We weighed a list of times in each job's settings. It would be in every lease and every exported job.

**Tests.** `InputsTest.filesKeepTheirTimes…`, `KeepingTest.shippedFilesKeepTheirTimes…`, and the round trips in `TransferTest` and Python's `test_files.py`, which now compare times.

**Cost.** The same bytes with other times are fetched, or shipped files stored, once more. A setup is still shared by content.
