# After `store set` during an upload, a job passed with holes in its outputs

Found by a model that tested the store (store-2). One that tested the clients found it again in a repeated `submit` and in Python (clients-3).

**How it showed.** The store filled up, and an admin set a larger one. The job passed, with outputs missing or damaged.

**Cause.** Each round took a fresh destination, and kept the parts that had gone to the old one.

**Fix.** A name includes its store, so an uploader that gets another name forgets its parts and begins again. Its record on disk notes parts by name. Servers finish no upload in a store that is no longer current.

**Tests.** `TransferTest.aLaterProcessBeginsAgainInAnotherStore`, the seeded `whatIsCalledStoredIsWhole…`, `KeepingTest.anUploadThatBeganInAnotherStoreCannotBeFinished`, and Python's `test_store.py`.

**Cost.** Workers and clients must be upgraded.
