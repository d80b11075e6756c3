# A setup that failed in its middle was cached

inherited-28. Found by a model that tried the known issues on real processes.

**How it showed.** The second of three lines could not copy the tests, and the suite passed.

**Cause.** Only the last command's exit code counted.

**Fix.** Setups run with `-e`. The shell still overlooks a failure before an `&&` on any line but the last, and a script file that the setup calls has its own options.

**Test.** `ScriptsTest.aSetupFailsIfAStepInItsMiddleDoes`.

**Cost.** A setup that relied on going on now fails, which fails no job.
