# Any worker could write a cancelled job's output

Suspected by a model that tied reports to their holders, and shown on real processes.

**How it showed.** A release with `cancelled` and another worker's epoch put its own text into that attempt, and the true output was then dropped.

**Cause.** The lease's secret went with the lease, and this report comes after it.

**Fix.** The record of a job that was cancelled while it ran keeps the secret.

**Test.** `HoldersTest.soDoesOneThatSendsItsOutputAfterACancel`.

**Cost.** Six bytes in such a record.
