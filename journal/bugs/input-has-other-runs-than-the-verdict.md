# A `job:SWEEP` input had other runs' files than the verdict counted (store-8)

Found by a model that tested the store.

**How it showed.** A report read PASS for a test that had passed and then failed, and an old crash dump for one that had failed and then passed.

**Cause.** Inputs had a rule of their own: any pass beat a later failure, and a run with no files was not seen.

**Fix.** `SourceReads` asks `Fold`. A sweep's outputs outlast its delete, but its states do not, so the delete keeps which run had stood after each rerun.
A sweep that an earlier release deleted has no such record, and goes by its newest run with files.

**Test.** `SourceRunsTest.eachReportKeepsTheFiles…`, which draws results, skips and cancels.

**Cost.** One record for a deleted sweep with outputs and reruns. The outputs of a deleted rerun with other parameters now also stay while its original's are in use.

**Its case** reads the right runs, but still fails in its second half. There the one run that counts has no file, and the case expects an empty folder. The job is failed by name instead, as for any source with no outputs, since a step that is given nothing could pass on nothing.
