# What was stored between a copy and `store set` was missing

Found by a model that tested the store (store-4).

**How it showed.** `fetch` failed for a passed build, and a job failed for its accepted checkpoint. Both objects lay in the old store.

**Cause.** One README in the new store stood for the whole copy, and the old location was forgotten.

**Fix.** A place keeps its earlier locations. `Copies` looks in each, and takes the original while it answers. If none has the object and one is away, the reader waits. `store set --only` gives them up.

**What failed.** Comparing listings at `store set` misses uploads that are on their way. We first preferred a copy that was as large as the original and no older. A model that tested the fix (store-fixes-3) had `cp -a` meet an upload in its last second, at its full size and with holes.

**Tests.** `KeepingTest.whatACopyLacksIsReadFromTheOldStoreUntilThatIsGivenUp`, and the seeded test beside it.

**Cost.** Until `--only`, an address of a moved object takes a request to each store. A list of cases in an earlier store that is away now gets 503 where it got 404.
