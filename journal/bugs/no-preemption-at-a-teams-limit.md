# `--preempt` did nothing at a team's limit

rules-3. Found by a model that tested the core's rules.

**How it showed.** A team's own jobs of lower priority held its whole `--max-slots`. Its urgent job waited until one of them ended. With no limit it started in 0.6 s.

**Cause.** `Preemptions` takes only lines that have permits, and a victim was chosen only after a grant. A grant beyond the limit would break the limit's own promise.

**Fix.** Workers list their possible victims by queue. The servers rank the team's alike, and each tells its own workers to free its part (`TeamPreemptions`). Meanwhile those machines keep the room, and the team starts nothing less urgent, or a victim would take its own permit back. Nobody goes for a job that would still lack a machine or permits.

**Tests.** `PreemptionTest.aJobMakesWayThoughItsTeamIsAtItsLimit`, and the three after it.

**Cost.** Two new fields of the workers' stream. If the victim's machine cannot run the urgent job and those that can are full, a second victim saves after the first. A queue's cap and a pool still cause no preemption.
