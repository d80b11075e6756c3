# A class whose teardown is mended fails every retry and rerun

Part of K12. Found in [the trial of sound and evasive reruns](../owed-cases.md).

**How it shows.** A class's cases pass, and its teardown fails as `executionError`. The next run passes the same cases, and still fails.

**Cause.** Surefire and Gradle give a set-up and a teardown that one name. Only a new pass in the class clears it, and a mended teardown brings none.

**Fix.** **Open.** The trap: a failure midway that hides cases has the same name, and a rerun that repeats only the first cases must still fail.
We ran Surefire with JUnit 6.1.3 to look for more evidence, and found too little:

| Surefire | `@AfterAll` fails | The set-up of a parameterized class's second invocation fails |
|---|---|---|
| 3.2.5 | `a`, then a case with no name | The same |
| 3.5.2 | The same | `a()[1]`, then a case with no name |
| 3.6.1 | `a`, then `executionError` | `a()[1]`, then `executionError` |

The stack trace does not help: JUnit prunes its own frames, so each has one line, which names the user's method. Under 3.2.5 no rule can tell the two apart.
Under 3.6.1, an `executionError` in a class with no numbered case was always a teardown. We did not build on that, as we did not try display names, Gradle, or a JUnit 4 rule that stops a class midway, and a wrong guess is a false pass.

**Test.** `ClearingTest.aClassPassesOnceItsTeardownIsMended`, which is expected to fail.
