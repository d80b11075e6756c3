# A team's permits were moved by the figures of its queues

halts-1 and halts-2. Found by a model that read the board for exceptions.

**How it showed.** A team had `--max-slots 4` and a sweep that fitted no machine. Its plain jobs then never started. A team with a large limit started under a hundred jobs a second.

**Cause.** `QueueView.part` gave a lane's part of its queue, also when it was asked of a team. A queue with no cap has no claims, so no lane of a team ever rested, and each loan was of one permit.

**Fix.** It gives the team's part.

**Tests.** `TeamsTest.aSweepThatFitsNoMachineStarvesNoOtherJobOfItsTeam` and `aLargeLimitIsFilledAtOnce`.

**Cost.** Nothing.
