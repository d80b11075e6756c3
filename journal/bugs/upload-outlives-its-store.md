# A job passed with outputs in a store that had been emptied or given up

Found by a model that tested [the fix for uploads that span two stores](upload-spans-two-stores.md) (store-fixes-1, store-fixes-2).

**How it showed.** A full disk was replaced at the same path, and the output had holes. Or `store set --only` came in the middle of 150 outputs, and the job passed with 50.

**Cause.** An uploader began again only when an object's name changed, and only with that object.

**Fix.** The store's setting has a generation, which rises when a store is given up, or is set again without its marker. An uploader that sees it change sends everything again. A submission that has already stored another input is refused, and says to submit again.

**Tests.** `TransferTest.whatWentToAStoreThatIsThenEmptiedGoesAgain`, `KeepingTest.anUploaderLearnsThatTheStoreWasEmptiedOrGivenUp`, and the seeded test in Python's `test_store.py`.

Uploads that had wholly ended before were [mended later](report-outlives-its-store.md).
