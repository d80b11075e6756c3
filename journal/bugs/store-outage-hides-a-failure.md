# An outage of the store kept a failure from the servers

tally-5, found by a model that checked a record of clients' requests.

**How it showed.** A job failed and stored its log, and the store went down before its report. A reclaim or a cancel then dropped the failure, and the gate passed.

**Cause.** A report that names an object waits for [its claim](result-read-before-its-note.md) in the store. The worker sends a bare failure only while the upload itself is under way. And a lease's reports go in turn, so a stored checkpoint held up the failure behind it.

**Fix.** If a claim takes over half a second, the server gives the partition the failure without its files, as a provisional result. That covers workers of any release. A worker sends a failure out of turn if a stored checkpoint is in its way.

**Tests.** The two `test_a_failure_is_heard_though…` in `faults/test_store.py`.

**Later,** a model that read this saw that a small save after the stored one hid it, while that still hung in the store. The worker's `HungStoreTest` shows it.

**Cost.** One more command for each try of such a report in an outage. If its machine then goes, the failure lacks its files, though they were uploaded.
