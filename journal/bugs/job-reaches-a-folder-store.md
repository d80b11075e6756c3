# Any job read and deleted all teams' files in a folder store

The manual admitted it, and a model that listed such admissions showed it (inherited-42).

**How it showed.** One team's confined job printed another's output, and removed it.

**Cause.** Workers did not know where the store was, so confinement did not hide it.

**Fix.** A server tells its workers the store's folders along with their leases. They are looked up off the worker's loop, for at most 2 s, so that a mount which hangs holds up no job.

**Tests.** `InputsTest.aConfinedJobGetsItsInputsButCannotSeeTheStore`.

**Cost.** A job can no longer upload to such a store itself.

**Still open.** A job that began before the store was set, or while it was away, still sees it. `aJobThatBeganBeforeTheStoreWasSetCannotSeeIt` shows that, and is expected to fail.
