# `fail` fails a job that has passed, if its files are still being stored

**Open.** verdicts-16, found by a model that tested verdicts. No fix has been tried yet.

**Cause,** from reading. The servers hear that a command has ended only with a provisional result, and a pass has none until its files are stored.

**Direction.** Tell them that the command has ended, with no verdict.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
