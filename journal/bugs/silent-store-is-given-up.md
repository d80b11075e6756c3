# `store set --only` gave up a store that was only away

Suspected by a model that reviewed the fixes, and shown in a test. No release had it.

**How it showed.** An admin finished a move from B to C, while an older store A, which nobody had copied, was silent for 5 s or not mounted. All of A's objects then counted as missing, also once it was back.

**Cause.** A store that no server found was taken to be gone.

**Fix.** Nothing tells those apart, so the command is refused by that store's name, unless `--gone` names it. One that a server still finds is kept even then.

`store adopt` also fails beside such a store, with exit code 3. That is right, since the store may hold pins, but it named no way out. Now it does.

**Tests.** `KeepingTest.aStoreThatIsOnlyAwayIsNotGivenUp` and `AdoptionTest.anAdoptionNamesTheWayPastAStoreThatIsGone`.

**Cost.** One more option after a store is lost.
