# A copied Surefire report passes a job that ran no test

user-8. Found by a model that tested as a user.

**How it showed.** A job copied a tree with `target/surefire-reports`, ran no test, and passed.

**Cause.** A copy is known only by its `timestamp`, which Surefire does not write. Equal bytes alone [would fail sound jobs](copied-report-passes.md).

**Fix.** Surefire gives each JVM that it forks the run's start as an argument, such as `2027-01-10T20-57-07_860-jvmRun1`, and the report lists that in the property `sun.java.command`.
It now counts as the report's time. Real reports of 3.2.5, 3.5.2, 3.5.4, 3.5.6 and 3.6.1 all had it. The name of the boot file has a time too, but there is no such file with `useManifestOnlyJar` off.

**Cost.** Up to 1 MiB of each such report is searched, since class paths come first. A job that copies old reports, and then runs only some of those classes, now fails, as it did with other tools.

With `forkCount=0`, or with the properties left out, a report holds no time. A true run can then write the same bytes, so its copy is [believed like any other](../../docs/limits.md).

**Tests.** `CopiedReportsTest.soDoesACopyOfSurefiresWhichHasNoTimestamp`, and its sound twin after it.
