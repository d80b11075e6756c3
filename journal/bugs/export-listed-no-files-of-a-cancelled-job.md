# An export listed none of a cancelled job's files, if they were many

operator-8. Found by a model that tested the operator's tools.

**How it showed.** The export had a count of 600 files and no file, and `delete --from` took the job.

**Cause.** Both looked for a stored list only in a job's result.

**Fix.** Both use `JobRecords.files`, and so does `results`.

**Cost.** None.

**Test.** `ExportTest.aCancelledJobsStoredListCountsAsAResultsDoes`.
