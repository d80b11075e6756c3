# A moment of full disk cut a pass's kept log

Found by a model that tested the store (store-16).

**How it showed.** The job passed with a fifth of its log, which blamed the limit of 1 GiB.

**Cause.** A failed write was recorded by setting the count of bytes to that limit.

**Fix.** It is a fact of its own. A log that is to be kept and has it is the machine's trouble: a pass runs again, and a failure is marked `lacksFiles`.

**Tests.** `OutputsTest.aLogThatTheDiskCutIsNotTakenForWhole`.
