# Options for other Java programs stopped the command

Found by a tester, a model, who set `JAVA_TOOL_OPTIONS=-XX:+UseG1GC`, as CI agents do.

**How it showed.** The command exited with 1, which means that a job failed, and Java's complaint went to standard output.

**Cause.** Java adds three variables to the launcher's own flags, which choose another collector.

**Fix.** The launcher hides them from Java, and `Invocation` puts them back for jobs. Java's own complaints go to standard error.

`reproduce` at first ran its job without them, which a tester, a model, found: `ReproduceTest.itGetsTheUsersOptionsForJava`.

**Tests.** `InvocationTest.optionsForOtherJavaPrograms…` and `javasOwnComplaint…`. `ResultsTest` now sets its locale through `SQUALL_JAVA_OPTS`, as it would otherwise test nothing.

**Cost.** Whoever tuned Squall through those variables must use `SQUALL_JAVA_OPTS`. Bad flags there still exit with 1, which is Java's code.
