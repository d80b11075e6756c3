# A last save was lost, as its upload time was learnt after the warning

witness-6. Found by a model that tested the promises on real processes.

**How it showed.** Ten seconds after a two-minute notice, a job made its first save, which took 34 s to upload. Its checkpoint signal still came only 14 s before the end, and the answer was never accepted.

**Cause.** `Departure` worked out each job's time at the warning, and again only when that time came.

**Fix.** It does so every second.

**Test.** `StoringTest.alsoIfTheirTimeIsLearntAfterTheWarning`.

**Cost.** One pass over its leases a second, on a machine that has been warned.
