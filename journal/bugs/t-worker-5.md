# A shutdown that reached the job first left a half-written checkpoint

Found by a tester, a model, who sent TERM to all of a worker's descendants while a job saved in place.

**How it showed.** The writer's death closed the file, its wrapper lived on for a second, and the half replaced the good checkpoint.

**Cause.** `CheckpointFile` did not hear the watchdog's report.

**Fix.** On that report it drops every save that is not certainly whole, and takes none that is written in place for the grace period. A writer that dies over 0.3 s before the watchdog is hit is not noticed.

**Test.** `faults/test_worker_signals.py`. **Cost.** A job that answers such a TERM by saving in place resumes from the save before.
