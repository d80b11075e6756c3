# A sound job failed beside a cleaner that took none of its files

Found by a tester, a model, whose job appended to a log every second, for five times a cleaner's age limit. No release had the bug.

**How it showed.** The job was handed back one limit after each start, and failed at the fifth.

**Cause.** The [twin](cleaners-and-passes.md#files-that-a-script-makes-as-it-runs) kept the oldest date that it had seen, so it aged while the log stayed fresh. A scratch file that the job had removed did the same.

**Fix.** It keeps the greatest age instead, give or take a tenth. To follow the folder's present oldest file would not do: a look between a cleaner's visit to the folder and to the twin would hide the loss.

**Tests.** `OwnFilesTest.aJobWhoseFilesStayFresh…`. `aLossIsNoticedThoughTheCleanerIsSlow…` guards the other side.

**Cost.** Up to one more system call for each look. A job whose files reach nine tenths of the limit, or come within two looks of it, may still be taken to have lost one.
