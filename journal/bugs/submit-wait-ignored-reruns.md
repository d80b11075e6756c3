# `submit --wait` ignored reruns when it was started again

verdicts-10. Found by a model that tested verdicts.

**How it showed.** Under its key, the step passed a test that had since failed in a rerun, and failed one that had since passed.

**Cause.** It judged the sweep alone.

**Fix.** Once the sweep has ended, it waits and judges as `wait --with-reruns` does. `--cancel-on-exit` still cancels only what the command submitted, since a rerun is somebody's own work.

**Cost.** Two more counts at the end.

**Test.** `OneVerdictTest.aStepThatIsStartedAgainCountsReruns`.
