# A suite passed after a cleaner took its tests, which were links

Found by a tester, a model, whose job linked its tests from shared storage, beside `find ! -type d -mmin +N -delete`.

**How it showed.** The fifth attempt ran no test, and passed. Another job passed without the `$SQUALL_RESULT` that it had written early.

**Cause.** The [twin](cleaners-and-passes.md#files-that-a-script-makes-as-it-runs) took its age from the plain files in the job's folder alone.

**Fix.** The result counts among those, and links have a twin of their own, which is a link. With one twin for both, a cleaner that spares links would have failed a sound job that has old ones.

**Tests.** `OwnFilesTest.aJobsLinksAreLost…` and `aPassIsVoidIfACleanerTookItsResult`.

**Cost.** One more system call for each look, and a link beside each job that has any.

**Left out.** Pipes and sockets have no twin. Nor does the checkpoint's file count, as the server has what it holds.
