# A job passed with outputs whose store was given up between their upload and its report

Left by [an earlier fix](upload-outlives-its-store.md), whose author, a model, noted it.

**How it showed.** A job stored its outputs and ran its finally script. Meanwhile the store's disk was replaced, or `store set --only` gave it up. The job passed, and `fetch` found nothing.
A replaced disk made that likely, since every result with files waits until the store is set again. And `--only` also gave up stores that the admin had never copied.

**Cause.** Only an uploader compared the store's generations, and only while it uploaded.

**Fix.** A result or a checkpoint says in which generation it was uploaded, and `LateReports` compares that. A failure then lacks its files, a pass runs again, and a checkpoint is refused. A lease's generation now also rises
with each move, so one number covers all of an attempt's objects, and `--only` spares what went to the current store. `--only` keeps a store that was never copied, while that is still there.

**Not chosen.** To look each object up would cost every later result a request for each. To refuse the report would lose a failure.

**Tests.** `LateReportsTest`, `KeepingTest.aStoreThatNobodyCopiedIsGivenUpOnlyOnceItIsGone`, and `test_a_pass_whose_outputs_were_given_up_runs_again` in `faults/test_store.py`.

**Cost.** Such a pass runs again even if its files had been copied, or with `--at-most-once` is interrupted. An upload that spans a `store set` begins again whole. Older workers say no generation, and are believed.
A provisional result that the servers had before the store went counts as any older result does.
