# A cleaner took a shipped file by name, and the suite passed

inherited-14. Found by a model that tried the known issues on real processes.

**How it showed.** `find -name '*.dump' -delete` took the only test vector.

**Cause.** The seal shows only cleaners that take it. A job may remove its own shipped files, so their loss shows nothing.

**Fix.** Each shipped file gets a hollow twin of the same name and size, outside the job's folders. Its loss counts as the seal's does. **Still open:** a cleaner that takes only files which the job made looks like the job tidying up.

**What did not work.** A hard link would be cheaper, but `gunzip` refuses a file that has one. A mount that hides the folder needs root, and the worker must read the folder too.

**Test.** `TroubleTest.noPassCountsAfterACleanerThatPicksOutShippedFiles`. `noPassCountsAfterACleanerThatPicksOutOnlyFilesWhichTheJobMade` is expected to fail.

**Cost.** One more empty file for each shipped file, in each attempt.

**Checked** by a model that reviewed the checks. It stands for a worker without root, which is not told who removed a file. With root, `fanotify` would tell. That has not been tried.
