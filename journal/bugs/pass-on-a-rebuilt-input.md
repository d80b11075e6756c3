# A pass on a rebuilt input cleared a failure on the first build (store-7)

Found by a model that tested the store.

**How it showed.** A test failed on `job:BUILD/1/fw`. The build was rerun from other sources, and the test's rerun passed on that. No build had passed all tests, but the gate did.

**Cause.** Runs were the same test if their inputs had the same text, but a `job:` input was looked up anew at each start. One sweep could test two builds, and so could one resumed job.

**Fix.** The answer that frees a job names the newest rerun of its source that was judged, and the job's input leaves out all later ones. Runs of the same tests inherit that.
Inheriting alone would silently test the old build for somebody who means the new one. So such a rerun is refused until it has `--input` or `--reuse`.
Comparing `inputDigests` was rejected: it misses a resumed job, and a gate made of passes on two builds.

**Tests.** `SourceRunsTest`.

**Cost.** The entry format 10, and two more reads for a rerun with such an input. A sweep that was freed before the upgrade has no such note, so its first rerun takes the runs that count by then.
`reproduce` still takes the source's present files, and warns if they differ.
