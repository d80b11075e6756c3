# A step ran though one of its prerequisites had failed a rerun

witness-7, found by a model that tested gates and suites.

**How it showed.** A step waited for tests and for a slow job. The tests passed, were rerun and failed, and then the slow job ended. The step ran. Likewise a `job:` input had a build that had been replaced meanwhile.

**Cause.** Each prerequisite was judged once, when it first ended.

**Fix.** When the last has answered, those that can be rerun are asked again, until two rounds name the same newest runs (`Countdown`). One more round alone would not do, as it may itself wait for a rerun.

**Tests.** `PipelinesTest.aRerunCountsWhileAnyOtherPrerequisiteRuns`, and `SourceRunsTest.aJobGetsTheBuildThatCountsWhenItsLastWaitEnds`.

**Cost.** A second round of questions for a job with several prerequisites.
