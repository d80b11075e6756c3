# A barred machine failed sound single jobs

Found by a model that tested [the bars on sweeps](failing-sweep-idles-a-new-machine.md), which caused it.

**How it showed.** Beside a full fleet, a machine that failed everything took other work again, and each single job failed for good.

**Cause.** A lone job waits only a second for another machine.

**Fix.** On a barred machine that has passed nothing since, it waits like a job of a sweep.

**Test.** `BrokenMachinesTest.oneThatIsBarredFromASweepFailsNoSingleJob`.

**Cost.** A single job that truly fails there waits too.
