# A spare kept another region's place, so one region's loss lost jobs

operator-1. Found by a model that tested the operator's tools.

**How it showed.** Five servers lay two, two and one. The lone one died, and a spare in an empty zone of the home region took its place. A later spare in the third region was told that there was no vacancy.
The status said healthy. The home region, cut off, then acknowledged a job alone, and that job was lost with it.

**Cause.** `Vacancies` compared only zones, and every zone had one server.

**Fix.** Each of its rules is asked of regions first, and then of zones. A stand-in gives way to a spare from any zone of the region that is owed a server, if that evens the regions.
No server gives way for a zone's sake if that would crowd a region. The status names a region that has most copies, in a cluster that spans three or still owes the third a server.

**Set aside.** To refuse the wrong region's spare. Three of five in one region are still better than four servers.

**Cost.** A spare from another of the cluster's regions waits 10 s longer for a vacancy.

**Tests.** `HealingTest.aRegionThatReturnsGetsItsPlaceBack` and `aVacancyGoesToItsOwnRegionIfASpareWaitsThere`.
