# An emptied setup folder stayed in the cache

Found by the models that searched 0.2.0 for bugs.

The worker looked only at the folder itself and at a seal beside it. A confined job's `rm -rf`, or a cleaner that goes by age, left
both, and later suites found no tests and passed.

`Manifest` now records the names in the tree when the script has ended. It is checked before each job starts and after each verdict.
A missing name takes the folder out of the cache, and puts the verdicts of the jobs that ran on it in doubt. Jobs may still add and
replace files. A read-only mount would have broken those jobs, and stopped no cleaner; inotify would need a watch for each folder.

At first any loss also excused a failure, which gave a job that removes a file four free retries. Now it does only if an earlier job left that folder whole,
or if the folder or its seal has gone. And jobs that only read an SQLite database had its log removed, and ran five times each: names such as `-wal` and
`.lock` are no longer recorded.

Shown by `TroubleTest.whatACleanerRemovedIsMadeAgain` and `aPassProvesNothingIf...`. Cost: 4 bytes for each name, and two `stat` calls for
each folder and job, on another thread; jobs that ask together share one check. A job that always removes another file from its setup folder
and passes runs five times. A file that is emptied but keeps its name is not noticed.
