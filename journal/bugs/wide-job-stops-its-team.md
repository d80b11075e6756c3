# One wide job that waits for a machine stops its whole team

rules-2. Found by a model that tested the core's rules. **Open.**

**How it shows.** A team has `--max-slots 4`, and a job of 4 slots needs a bench that another team's job holds. None of the team's 8 narrow jobs ran in 60 s beside an idle machine, and `explain` said to add workers.

**Cause,** from reading. `WideTurn` saves the team's permits for the wide lane, since `WideFits` asks only whether a machine could run it when empty.

**Left to try.** Give up the turn for a while once the permits are together and no machine takes the job. The turn must come back, or a machine that keeps slots for the job waits in vain. There was no time for it.

**Test.** `TeamsTest.aJobThatWaitsForABusyMachineDoesNotStopItsTeam`, which is expected to fail. Its team with no limit runs all 8.
