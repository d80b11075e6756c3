# One wide job that waited for a machine stopped its whole team

rules-2. Found by a model that tested the core's rules.

**How it showed.** A team has `--max-slots 4`, and a job of 4 slots needs a bench that another team's job holds. None of the team's 8 narrow jobs ran in 60 s beside an idle machine, and `explain` said to add workers.

**Cause.** `WideTurn` saved the team's permits for the wide lane, since `WideFits` asked only whether a machine could run it when empty.

**Fix.** A line whose permits lie together while no machine has room *stands by*: it has no turn, and one machine at each server keeps room for one job of it. Once a machine has that room, the turn returns. The state travels in the servers' questions, since only one of them may have seen the permits together. `explain` names the wide job's queue.

**Rejected on paper.** A turn that returns by the clock: a bench that another team always wants is taken between two turns. Always finding the machine first: a team at its limit would then keep machines idle for hours.

**Tests.** `TeamsTest.aJobThatWaitsForABusyMachineDoesNotStopItsTeam`, and the two after it.

**Cost.** The kept room lies idle while the team's narrow jobs end, and the wide job may wait for them twice. Each server asks the others once a second for each such line, and at most five times a second in all.
