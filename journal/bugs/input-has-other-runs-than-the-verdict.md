# A `job:SWEEP` input had other runs' files than the verdict counted (store-8)

Found by a model that tested the store.

**How it showed.** A report read PASS for a test that had passed and then failed, and an old crash dump for one that had failed and then passed.

**Cause.** Inputs had a rule of their own: any pass beat a later failure, and a run with no files was not seen.

**Fix.** `SourceReads` asks `Fold`. A sweep's outputs outlast its delete, but its states do not, so the delete keeps which run had stood after each rerun.
A sweep that an earlier release deleted has no such record, and goes by its newest run with files.

**Test.** `SourceRunsTest.eachReportKeepsTheFiles…`, which draws results, skips and cancels.

**Cost.** One record for a deleted sweep with outputs and reruns. The outputs of a deleted rerun with other parameters now also stay while its original's are in use.

**An empty source.** The case's second half still failed: its test keeps only a dump on failure, and had passed, so the report was failed with "Submit it with --output". Such a source now gives an empty folder. Any other that has no files still fails the job, since a step that is given nothing could pass on nothing. So does a deleted one, whose settings are gone. That check also missed every job of a sweep but a machine's first, which left the empty list in the cache. Test: `FilesTest.aSourceThatKeepsOnlyDumpsMayHaveNoneButNoOtherMay`.
