# A wide job that had lost three machines starved

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A job of 4 slots and priority 100 stayed queued while over 100 narrow jobs of priority 0 started.

**Cause.** `Chooser` kept no slots for suspects.

**Fix.** It keeps them on a machine that has room for a suspect, and lets them go if it no longer has.

**Test.** `DispatchTest.aWideSuspect…`.

**Cost.** None beyond the idle slots of any wide job.
