# Polling a job with many outputs ended servers

overload-3, found by a model that tested overload.

**How it showed.** 600 callers polled a job with 20,000 output files. Servers with heaps of 1 GiB exited with `OutOfMemoryError` within 50 s.

**Cause.** Each `GetJob` read and parsed its own copy of the stored list, on up to 128 threads. No budget saw those bytes until the reply was sent. `ReadObject` had the same shape.

**Fix.** `RelayRoom` bounds what a server reads from the store for its callers, and refuses the rest with a hint. Callers who ask for one list at the same time share one read, and it stays bytes that are joined to each reply without a copy (`ListedFiles`).

**Cost.** At most 8 MiB of lists, and 8 MiB of `ReadObject`, are being read at once by each server. A caller past that gets 429 after 0.75 s.

**Tests.** `RelayRoomTest`, and `ObjectsTest.manyFilesAreListedInTheStoreAndReadFromThere`.
