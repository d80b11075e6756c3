# A suite passed after a cleaner took its tests, which were links

Found by a tester, a model, whose job linked its tests from shared storage, beside `find ! -type d -mmin +N -delete`.

**How it showed.** The fifth attempt ran no test, and passed. Another job passed without the `$SQUALL_RESULT` that it had written early.

**Cause.** The [twin](cleaners-and-passes.md#files-that-a-script-makes-as-it-runs) took its age from the plain files in the job's folder alone.

**Fix.** The result counts among those, and links have a twin of their own, which is a link. With one twin for both, a cleaner that spares links would have failed a sound job that has old ones.

**What failed.** That link first pointed to `/dev/null`. Another tester, a model, ran a cleaner that goes by the age of what a link points to. It took the twin at every visit, and so failed a sound job that had a fresh link.
The twin now points to a file of its own, of the same age. A third tester, a model, saw such a cleaner take that file first and then pass over the dangling twin, so that six failing suites passed.
The file now lies a folder below (`anOldLinkIsLost…`). A cleaner that goes depth first may still take it first. No tester tried this last change.

**Open.** Such a cleaner also takes a fresh link to an old test, and spares the twin, so an always-failing suite passed 3 times of 3, as in f32f5017. The twin would have to follow the job's links, which may lead to shared storage that hangs.
That was not tried, as the bug was found after the last fixes. `aFreshLinkToAnOldTest…` is expected to fail.

**Tests.** `OwnFilesTest.aJobsLinksAreLost…`, `aFreshLinkIsNotLost…` and `aPassIsVoidIfACleanerTookItsResult`.

**Cost.** One more system call for each look, and a link, a folder and a file beside each job that has any.

**Left out.** Pipes and sockets have no twin. Nor does the checkpoint's file count, as the server has what it holds.

**Closed** by [moving work out of temporary folders](../job-folders.md). The twins and their tests are gone.
