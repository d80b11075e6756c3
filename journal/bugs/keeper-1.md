# Machines that lacked the store idled for an hour after it was moved

keeper-1. Found by a model that tested the store.

**How it showed.** Workers lacked the mount of a folder store, and handed their jobs back. The admin moved the store to S3, which they reach. They took no job, and `explain` said that they needed an upgrade.

**Cause.** [The fix for store-11](machine-without-the-store-holds-jobs.md) had a worker poll only the address that it had failed to reach.

**Fix.** Servers tell each worker a fingerprint of the store's locations, and a change ends its wait. `explain` names both causes.

**Not chosen.** A shorter blind wait. A machine that still lacks the store would run whole jobs again and again, only to hand them back.

**Test.** `test_store`: `test_a_machine_that_lacked_the_store_works_once_that_is_moved_to_it`.

**Cost.** One field in `ServerMessage`. After a move to a store that it also lacks, a machine wastes one more round of jobs.
