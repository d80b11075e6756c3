# A barred sweep kept a cap's permits, and `explain` knew no bars

sheriff-3, and half of sheriff-4. Found by a model that tested the fixes for broken machines.

**How it showed.** A machine had barred an urgent sweep, and was idle. Less urgent work under the same cap, pool or team's limit did not start. Of the sweep itself, `explain` said only that it waited for free slots.

**Cause.** Permits go to the partition with the most urgent jobs. They leave it unused only if a server has named those jobs' shape as one that a machine passes over, and a barred sweep has the same shape as other work. The count of fitting machines went by shape too.

**Fix.** A call for permits also names barred sweeps, which then outrank no others of their shape. `explain` counts the machines that have room and abstain, whether they are barred, quarantined or waiting to be judged.

**Tests.** `BarredSweepsTest`, and the planted bugs `barred-sweep-*`.

**Cost.** While a machine with room has barred a sweep, that sweep's priority under a cap is as loose as between jobs of different needs. `explain` asks every server once more.
