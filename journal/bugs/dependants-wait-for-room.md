# With very little memory for queues, a pipeline never went on

Found by seed 71004628 of the simulation. Open, and no fix has been tried. It was not shown on real processes.

**How it shows.** With about 64 KiB for queues, and caps and pools set, 2,056 jobs of two pipelines were still unfinished after five calm minutes. No job or result was lost.

**Cause, by reading.** Settings take their memory for good. Once they take over 80% of it, there is never room for all, and a large sweep that waits for room to be released waits for ever.
That has not been confirmed. Pools were kept out of such seeds in 0.2.0, so it may be as old.

Seed 72002484 also waits in vain for its pipelines. It has not been read.

**Test.** `SeedsTest.dependantsStartThough…` runs that seed, marked as a known issue. A change may move the seed's course, so it should become a scripted case.
