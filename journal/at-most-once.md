# Jobs that start at most once

Under Snakemake, a job whose worker was killed ran again, found its half-written output, said "Nothing to be done" and passed.
Only the engine can clean up before a retry, so it must hear of the loss. With the setting taken out of the profile, its test ends with one output of three cut short, and Snakemake passes.

## Who fails the job

| Option | Why not |
|---|---|
| The partition fails it when the lease ends | The servers would write a result |
| The next worker reads the attempts, and declines | An older or home-made worker would run it |
| Only workers that declare an ability get such jobs | They would wait for ever on a fleet of 0.3.0 |
| **The partition seals it** | Chosen |

Every way in which a lease ends passes one of three places: a release, an expiry, or a recall or restore. There `AtMostOnce` gives the job a verdict for its next holder to record,
as a failure that has stood already gets. That lease's command is one that only fails, and a pass under it is recorded as `interrupted`.
So nothing rests on the worker. Workers of 0.3.0 ran 12 failing jobs 12 times, and failed one that they were told to hand back.

The price is that the job stays queued until a worker that fits it has a free slot.

## What may have started

Only a failed setup, or a release marked `unstarted` of a job with no setup, lets it run elsewhere. With a setup, the command starts on another thread than the one that reports, so the mark can be wrong.

A backup shows a job as queued that the old cluster went on to run. So after a restore or a declared loss, all such jobs from before are sealed at their first grant.

## What went wrong

- A worker of plain HTTP calls never got the sealed job, which then waited for ever. The board's groups copied only one field of a placement. The core's tests and the simulation passed, since that always has real workers too. A trial with `curl` found it.
- The simulation's rule that no lease invents a result failed 9 seeds of 30, as it should have. It now allows that one outcome for such a job, after an earlier grant or a declared loss. The second case was not foreseen: `remove --lost` can mark a loss where nothing was lost, and then fails jobs that never ran.
