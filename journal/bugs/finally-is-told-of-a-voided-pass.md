# A finally script is told `succeeded` though `fail` has failed its job

**Open.** verdicts-19, found by a model that tested verdicts. No fix has been tried yet.

**Cause,** from reading. The servers accept a provisional pass that they drop, and their answer does not say so.

**Direction.** Let that answer say what the servers hold, and tell the script that.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
