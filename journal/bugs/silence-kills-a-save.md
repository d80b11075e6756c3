# `--silence` kills a job while it saves

**Open.** field-3, found by a model that tried faults which other systems' users have met. No fix has been tried yet.

**Cause,** from reading. `SilenceWatch` goes on counting after the checkpoint signal.

**Direction.** Stop that clock until the save time ends.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
