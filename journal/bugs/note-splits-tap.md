# A worker's note split a line of TAP

verdicts-1. Found by a model that tested verdicts.

**How it showed.** With `tap:-`, a note in the middle of a buffered line failed 6 of 64 sound jobs, and `not ` before a note passed a failed
case. A `not ok` that an on-timeout script printed was owed.

**Cause.** The file that was read as TAP also had our notes and that script's output. A note also flushed the mask, so a secret could show
in two halves.

**Fix.** The job's own bytes go to a file of their own. The script has its own mask, and the job's is flushed only when its processes have
gone.

**Cost.** A job with `tap:-` and also `--keep-log` or `--finally` has its output on disk twice, and takes one more descriptor.

**Test.** `FailureStandingsTest.aNoteSplitsNoLineOfTap`, `norDoesItUnmaskASecret` and `anOnTimeoutScriptPrintsNoCase`.
