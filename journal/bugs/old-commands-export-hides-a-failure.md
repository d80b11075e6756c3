# An export by the command of 0.4.0 passed where the cluster failed

steward-4. Found by a model that tested the operator's tools.

**How it showed.** On upgraded servers, a test passed, failed in a rerun, and was cancelled in its retry. The old command exported it. The new `compare` passed that file, and `delete --from` then took the only true record.

**Cause.** A command drops the fields that it does not know, here `failureBeforeCancel`. Nothing in the file told of that.

**Fix.** An export's first line has its command's `apiLevel`, and `delete --from` refuses one below the servers', whatever fields it lost. A sweep with such a job has a note, which old commands do copy. An old command's file gives no verdict with reruns if it has that note, or a cancel that came after the sweep's line was written.

**What was set aside.** Going by a cancelled job's attempts would miss a failure that was only provisional or saved, and would refuse sound exports from servers of 0.4.0.

**Test.** `CampaignTest.anOlderCommandsExportHidesNoFailureAndDeletesNothing`, and `OlderExportsTest`.

**Cost.** What 0.4.0 exported must be exported again before `delete --from`. The old command's own `compare` and `delete` of its file cannot be guarded from here.
