# A broken machine failed a whole `--at-most-once` sweep

checks-1, found by a model that reviewed the checks, in the simulation's seed 130000264.

**How it showed.** The machine failed each job in milliseconds, took the next, and was never suspected.

**Cause.** Such a job gets no second run, so `Blame` passed over its failure altogether, and did not even count it.

**Fix.** It counts. From the fifth in a row it stays open for one finding, which tells of the other machines, and then stands. After 32 the machine is quarantined, unless nearly all others that fit are failing too.
To wait for a pass elsewhere would be too late: beside a full fleet, or with long tests, the sweep is gone before the first.

**Not chosen.** To hold the verdicts, as for other jobs. Their leases would fill a cap, and no run could ever settle them.

**Tests.** `BrokenMachinesTest.theyFailFewJobsThatMayRunOnlyOnce`, `TrueFailuresTest.aFailingSweepThatMayRunOnlyOnceQuarantinesNoMachine`, and one in `faults/test_worker_blame.py`.

**Cost.** The first 32 jobs or so, and each trial, still fail. A sound machine on which such a sweep truly fails runs only trials for up to an hour, while the others are full of other work.
