# A sliced job that stopped late passed half done

Found by the models that searched 0.2.0 for bugs.

The request to save lapsed with the save time. A shell that ran its `trap 'exit 0'` after a long step was recorded as passed.

Once the signal has been delivered, neither exit code 0 nor one of `--skip-on` is a verdict. The job is handed back as having exited
without saving, so it is not sliced again and its next attempt decides. A late failure still stands, as it may be the test's.

Shown by `CheckpointFileTest.aJobThatStopsLongAfterARequestToSaveHasNotPassed`. Cost: a job that catches the signal, ignores it and
passes without another save runs once more from its last checkpoint.
