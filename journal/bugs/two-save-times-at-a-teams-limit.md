# At its team's limit, an urgent job may take two save times

lineage-6. Found by a model that tested [preemption at a limit](no-preemption-at-a-teams-limit.md).

**How it shows.** Its team's victims are on machines that it does not fit, and those that it fits are full. With saves of 7 s it started after 16 s.

**Cause.** A machine's victims are chosen once the job is leased there, which needs the permits of the first victims.

**Fix.** The server that orders the team's victims also has the cheapest fitting machines free their slots, and keep them. That is done only if no victim of the team is on a fitting
machine, since its room would be counted twice. An order names only slots, so a machine that also lacks memory or a resource still waits for the lease.

**Test.** `PreemptionTest.aJobThatLacksBothPermitsAndAMachineStartsInOneSaveTime`.

**Found beside it.** A permit could arrive a moment before its victim's machine offered the room. The job was then leased to a full machine, where one more job went: in 10 of 32 seeds of
`justEnoughOfTheTeamsLeastUrgentJobsGo`. While victims' machines keep room for a line, it is now leased to no full machine.
