# A sound machine was quarantined because another was busy

seams-7. Found by a model that tested the latest fixes.

**How it showed.** Sixty at-most-once jobs truly failed, while the only other machine ran one long job. The first machine then took only trials, of any work.

**Cause.** A quarantine was the only way to keep a broken machine from failing all such jobs.

**Fix.** Until like work passes elsewhere, the machine is only [barred from that sweep](failing-sweep-idles-a-new-machine.md). The rest of the sweep still waits, for the reason given there.

**Test.** `TrueFailuresTest.aFailingSweepThatMayRunOnlyOnceQuarantinesNoSoundMachine`.

**Cost.** A broken machine fails about 20 jobs of each of four more sweeps before it is quarantined.
