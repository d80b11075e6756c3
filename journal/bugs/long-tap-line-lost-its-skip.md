# A long line of TAP lost its skip

surge-5. Found by a model that tested large inputs.

**How it showed.** A retry skipped a failed case whose description was a block in hex, and the job passed.

**Cause.** Only a line's first 48,000 bytes were kept, in silence. A directive is at its end.

**Fix.** Lines are kept up to 1 MiB. A case's line past that fails the job, and the message names the limit. Other lines may have any length.

**Tests.** `EarlierFailuresTest.aLongLineOfTapKeepsItsSkipAndItsName`, and the one after it.

**Cost.** Up to 1 MiB of memory for each report that is being read.
