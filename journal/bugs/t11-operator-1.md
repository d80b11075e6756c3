# t11-operator-1: a loss marked no sweep if the survivor's data was of 0.1.0

Found by a tester, a model, who started this release on the one folder that was left of three servers of 359f3ef, and declared the others lost.

**How it showed.** `wait --with-reruns` exited with 0 for a sweep whose failed rerun was lost.

**Cause.** A loss is recorded as the number of the branch that it begins. That data has had no roll call, so the branch was the first, and its number 0 read as no loss.

**Fix.** A branch that begins with a loss is never the first.

**Tests.** `BranchesTest.aLossBeforeTheFirstRollCallCounts`, and the tester's case on real processes.

**Cost.** The entry format 7. A cluster that comes straight from 0.1.0, and once went on after a loss there, may need the waiver for its sweeps, and its epochs then skip.
A loss of this kind that f32f5017 went on from stays unnoticed.
