# `delete --from` takes a cancelled job's files that came after the export

Suspected by the model that wrote the one verdict, and shown by a test of the state machine.

**How it showed.** A running job was cancelled, its worker then named its log, and a delete by an export from before that took the log.

**Cause.** The delete compared counts of waivers, doubts and failures before a cancel. No count covered these files, which may come for an hour.

**Fix.** The export states how many jobs had left files, and the delete is refused if there are more. The partition counts them in its table when it is asked (`CancelledFiles.count`).

| Not chosen | Why |
|---|---|
| Keep a count in each batch | An image of f2ec0117 would lack it, so that old files in the export would make up for new ones that it lacks |
| Refuse the delete while files are awaited | It would not cover those that have come, and a vanished worker would hold the delete up for an hour |

Files that are still on their way when the delete runs are not waited for. Nobody has been told that they are stored.

**Cost.** Such a delete walks the last words and owed cases between a batch's first and last cancelled jobs, once to read and once more at the sweep's home. Nothing else does more work.

**Tests.** `CancelledFilesTest.anExportFromBeforeTheyCameDeletesNothing`, `LateFilesTest`, and `ExportTest.aDeleteSaysHowManyCancelledJobsHadStoredTheirFiles`.
