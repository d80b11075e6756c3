# A cleaner took a job's file by name, and the suite passed

inherited-14. Found by a model that tried the known issues on real processes. **Partly open.**

**How it showed.** `find -name '*.dump' -delete` took the only test vector.

**Cause.** The seal shows only cleaners that take it. A job may remove its own files, so their loss shows nothing.

**Fix.** Each shipped file gets a hollow twin of the same name and size, outside the job's folders. Its loss counts as the seal's does.
In a `--work-dir` other than the default, `LaterTwins` also looks at each confined job's folders about once a second, and makes a twin for each kind of name there.

**Cost.** One more file for each shipped file, and up to 1,000 for each such job. Beside a cleaner that takes a job's logs more often than the job is long, it now never ends on that machine, and the worker says why.
An unconfined job would be failed for that, so its own files get no twins.

**What did not work.**

| Tried | Result |
|---|---|
| A hard link as the twin | `gunzip` refuses a file that has one |
| `fanotify`, as root, to learn who removed a file | It gives a process ID, and `rm` has often gone by then: for 57 of a job's 200 removals and 33 of a cleaner's 200. With the reader 2 ms late, those were 186 and 189 |
| Twins that stay until the job ends | A cleaner of large old files took the twin of one that the job had long removed, and voided every pass (stoker-2, from a model that tested the fix). A later twin now has its files' time, and goes two looks after them. A cleaner that takes longer than that between the two is missed |
| `fanotify` without root | All 200 events named no process |

To hide the folder from the machine would also hide it from Docker, which jobs may ask to mount it.

**Left to try.** Namesakes in several folders share one twin, so a cleaner of just another of those folders is missed (stoker-5, from a model that tested the fix). The folder could be part of a file's kind.

**Why the rest cannot be fixed.** A file may be made and taken before the worker next runs, however often it looks. All that is then left is a changed folder, and perhaps a sign that a stranger listed it.
A sound job that removes a scratch file while `du` runs leaves the same. To void those passes too would keep busy jobs from ever ending wherever disk use is measured every minute.

**Tests.** `TroubleTest.noPassCountsAfterACleanerThatPicksOutShippedFiles` and `…FilesWhichTheJobMadeEarlier`, and `test_a_suite_that_unpacked_its_tests_fails_though_a_cleaner_takes_them`.
`noPassCountsAfterACleanerThatPicksOutOnlyFilesWhichTheJobMade` is expected to fail.

**Closed by rule.** The twins are gone: [a named folder is protected](../job-folders.md#a-named-folder-is-protected-not-watched), or refused.
