# A sound machine is quarantined because another is busy

seams-7. Found by a model that tested the latest fixes. **Open.**

**How it shows.** Sixty at-most-once jobs truly fail, while the only other machine runs one long job. After 195 s, 20 are still queued beside four idle slots. 0.4.0 ends them within 35 s.

**Cause.** `Blame.isLeftToOthers` counts other machines that have no room. It is a cost of keeping a broken machine from failing all such jobs.

**Left to try.** No fix has been tried. Wait far less than an hour if no other machine has taken such a job.

**Test.** `TrueFailuresTest.aFailingSweepThatMayRunOnlyOnceQuarantinesNoSoundMachine`, which is expected to fail.
