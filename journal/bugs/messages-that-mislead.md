# Two messages say what is not so

**Open.** user-10 and user-11, found by a model that used Squall as a newcomer. No fix has been tried yet.

**Cause,** from reading. A job that exits with 0 and fails by its report is stored with the exit code -1, which `status` prints. `rerun` says that it overrides an earlier rerun even if its inputs differ, when it does not.

**Direction.** Word -1 as a failure by the report or the files. Say that a rerun on other inputs is another test.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
