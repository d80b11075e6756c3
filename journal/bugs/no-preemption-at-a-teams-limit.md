# `--preempt` does nothing at a team's limit

rules-3. Found by a model that tested the core's rules. **Open.**

**How it shows.** A team's own jobs of lower priority hold its whole `--max-slots`. Its urgent job waits until one of them ends. With no limit it starts in 0.6 s.

**Cause,** from reading. `Preemptions` takes only lines that have permits, and a victim is chosen only after a grant.

**Left to try.** Have a victim that holds such permits save first, and keep them for the urgent lane. A grant beyond the limit would break the limit's own promise. There was no time for it.

**Test.** `PreemptionTest.aJobMakesWayThoughItsTeamIsAtItsLimit`, which is expected to fail.
