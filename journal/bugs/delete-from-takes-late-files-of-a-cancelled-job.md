# `delete --from` takes a cancelled job's files that came after the export

Suspected by the model that wrote the one verdict, and shown by a test of the state machine. Open.

**How it showed.** A running job was cancelled, its worker then named its log, and a delete by an export from before that took the log.

**Cause.** The delete compares counts of waivers, doubts and failures before a cancel. No count covers these files, which may come for an hour.

**Why it is open.** A batch keeps no count of them, so the fix needs one in the saved image and in each part of a spread sweep. To refuse the delete while files are awaited would not cover those that have come. There was no time to build and test either.

**Test.** `CancelledFilesTest.anExportFromBeforeTheyCameDeletesNothing` is expected to fail.
