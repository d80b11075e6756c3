# A job that got its retry from `update` loses its last save

**Open.** core-7, found by a model that tested the core. No fix has been tried yet.

**Cause,** from reading. `HeldLease.hasRetryLeft` is fixed at the grant. So the worker asks for a second run, and drops the save.

**Direction.** Send the retries that are left with a renewal, as for the timeout.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
