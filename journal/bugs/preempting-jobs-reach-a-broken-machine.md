# A broken machine got every job that preempts

Found by reading, and shown in the simulation.

**How it showed.** A machine that had stopped taking new work was still given a whole sweep with `--preempt`.

**Cause.** `Preemptions` asked only whether a machine had room, and not whether it takes that work.

**Fix.** It asks `Eligibility`, as the dispatcher does.

**Test.** `BrokenMachinesTest.oneTakesFewJobsThatPreempt`.
