# A short outage of a shared service quarantined healthy machines

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A licence server was down for 3 s. Two of five machines took themselves out for ten minutes, and with `--idle-exit` left.

**Cause.** Passes elsewhere were taken as proof, though they came after the outage.

**Fix.** `Probation`: a quarantined machine tries up to three jobs, 5 s apart. One of its victims' sweep that passes, or runs for 5 s, ends the quarantine. Trying all through the quarantine was ruled out, as a broken
machine would then never be idle long enough to exit.

A first version counted only tries that failed at once, so a quarantined machine ran other sweeps' jobs without end. Every try now counts.

**Tests.** `BadMachineTest.aMachineWhoseTroubleIsOver…` and `aBrokenMachineTriesOnlyAFewJobs…`.

**Cost.** A broken machine hands back three more jobs, and exits 10 s later.
