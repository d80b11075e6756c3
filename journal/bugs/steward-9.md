# A job from 0.4.0 never resumes if a step of its setup fails

steward-9. Found by a model that tested upgrades. **Open.**

**How it shows.** A job with `--setup 'rm stale.lock; echo ready > state'` runs and saves under 0.4.0. Once its worker is upgraded, it stays queued. It cannot be edited, and a new job lacks its checkpoint.

**Cause.** The worker stops every setup at its first failing command, whenever the job was submitted.

**Left to try.** No fix has been tried. Have the servers mark new submissions as strict, and run earlier ones as before.

**Test.** `ScriptsTest.aSetupAcceptedByAnOlderReleaseStillRunsPastAFailingStep`, which is expected to fail.
