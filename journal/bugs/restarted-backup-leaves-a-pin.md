# A backup that began again left a pin for each try

Suspected by a model that tested the operator's tools.

**How it showed.** One backup had several pins, so its objects stayed after one `store unpin`.

**Cause.** Each first page added a pin, and nothing tied the tries together.

**Fix.** The tries share a key, and a pin takes over the earlier ones of its key once it has its cut. To drop them outright would let a late copy of the call free what the saved file names.

**Test.** `CollectorTest.aBackupThatBeginsAgainLeavesOnePinWhichHoldsForAllItsTries`.
