# `delete --from` takes a cancelled job's files that came after the export

Suspected by the model that wrote the one verdict, and shown by a test of the state machine.

**How it showed.** A running job was cancelled, its worker then named its log, and a delete by an export from before that took the log.

**Cause.** The delete compared counts of waivers, doubts and failures before a cancel. No count covered these files, which may come for an hour.
Nor did any cover the two other things that come after a job's end: the end of a cancelled job's output, and word of a failure that only makes a pass flaky.

**Fix.** The export states how many jobs had any of the three, and the delete is refused if there are more. The partition counts them in its table when it is asked (`Records.countWithLateWords`).

| Not chosen | Why |
|---|---|
| Keep a count in each batch | An image of f2ec0117 would lack it, so that old files in the export would make up for new ones that it lacks |
| Refuse the delete while files are awaited | It would not cover those that have come, and a vanished worker would hold the delete up for an hour |

Files that are still on their way when the delete runs are not waited for. Nobody has been told that they are stored.

**Cost.** Such a delete walks what is kept beside the records of jobs that are cancelled, flaky or in doubt, once to read and once more at the sweep's home. The first version also read the owed cases of the failed jobs between them, which after a bad build could be gigabytes. Nothing else does more work.
An export that is made within seconds of cancelling running jobs must usually be made again.

**Tests.** `CancelledFilesTest.anExportFromBeforeTheyCameDeletesNothing`, `OutdatedExportsTest`, and `ExportTest.aDeleteSaysHowManyJobsHadLateWords`.
