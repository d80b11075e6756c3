# IDs repeat after most servers resume from snapshots of memory

inherited-31. Admitted in the guarantees, and shown by a model that tried the known issues. **Open.**

**How it shows.** A lone server is rolled back with its memory, and no worker or client with a note is left. Its next job gets the ID of one that was lost.

**Cause.** The snapshot brings back [the marks](../ids-and-epochs.md) that prove a disk current, so no branch begins.

**Left to try.** Begin a branch when the wall clock has jumped against the monotonic one. A wrong guess costs only a skip, but a resumed leader holds no election, so it would have to look before each entry. There was no time for it.
A cursor that lies unused through two losses, and disks of 0.1.0, have no test.

**Test.** `test_memory_snapshots`, which is expected to fail. It restores the disk and the boot's memory, but starts a new process.
