# A backup did not pin what was stored in its own second

Found by a model that tested the store (store-1).

**How it showed.** On MinIO, checkpoints that were saved just before a backup were collected, and 8 of 8 restored jobs failed.

**Cause.** A listing gives milliseconds, and a HEAD whole seconds. So an object seemed newer than a marker that came after it. Branches had the same comparison.

**Fix.** Both now use one `TimeMark`, which holds 5 s past its marker, as a store's machines do not share a clock either.

**Tests.** `KeepingTest.aPinHoldsWhatAMachineOfTheStoreStampedALittleLater`. Two tests in `CollectorTest` and the simulation's check of garbage now leave those seconds.

**Cost.** A pin keeps 5 s more of garbage.
