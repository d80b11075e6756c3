# The last save was dropped when a job failed only for an output

runner-13. Found by a model that tested the worker.

**How it showed.** A job saved, exited with 0 and lacked an output. Its retry resumed from the save before.

**Cause.** Waiting saves were dropped on exit code 0, before reports and outputs were looked at.

**Fix.** They are dropped only once the pass is certain. Any other end waits for them.

**Test.** `CheckpointFileTest.soDoesOneThatFailsOnlyForItsReportOrItsOutput`.

**Cost.** A large last save may start its upload while a pass's outputs are stored.
