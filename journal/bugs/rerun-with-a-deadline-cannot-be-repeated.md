# `rerun --key K --deadline 8h` cannot be repeated

**Open.** queue-4, found by a model that tested the queue. No fix has been tried yet.

**Cause,** from reading. The key's digest covers the deadline, which the command works out from the time.

**Direction.** Leave it out, as `submit` does. Digests are stored, so a repeat must match in either form.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
