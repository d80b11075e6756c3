# After three quick restarts, a worker ran one job in 16 slots

Found by a tester, a model, who sent a worker TERM three times, each a few seconds after its jobs began.

**How it showed.** It then ran one of its 16 sound jobs, and the next only when that had ended.

**Cause.** Three shutdowns at the same point make each job a suspect, and a suspect kept the machine's one place for those to its end.

**Fix.** It gives up the place once it has outlived that point, by the margin beyond which a shutdown no longer counts against it. One that has lost a machine in another way, or six in all, has no such point and keeps the place.

**Test.** `StraySignalsTest.aSuspectThatOutlives…`.

**Cost.** The tester's jobs still start about 11 s apart. A job that reboots its machine at a later point than before may take another suspect with it.
