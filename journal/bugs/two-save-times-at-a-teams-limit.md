# At its team's limit, an urgent job may take two save times

lineage-6. Found by a model that tested [preemption at a limit](no-preemption-at-a-teams-limit.md). **Open.**

**How it shows.** Its team's victims are on machines that it does not fit, and those that it fits are full. With saves of 7 s it started after 16 s.

**Cause.** A machine's victims are chosen once the job is leased there, which needs the permits of the first victims.

**Left to try.** Have that machine make way and keep its room at the same time. There was no time for it.

**Test.** `PreemptionTest.aJobThatLacksBothPermitsAndAMachineStartsInOneSaveTime`, which is expected to fail.
