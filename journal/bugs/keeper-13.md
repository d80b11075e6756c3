# A failure that a cancel dropped under 0.4.0 stays dropped

keeper-13. Found by a model that tested the upgrade. **Left as it is,** with no test.

**How it shows.** A rerun failed under 0.4.0, and was cancelled before that was recorded. After the upgrade, `wait --with-reruns` still passes, as it did before. The same steps on new servers fail.

**Cause.** Only a cancel under the new format keeps such a failure.

**Why it stays.** It is the verdict that 0.4.0 recorded. No fix has been tried. One could count the attempt that such a job still lists.
