# A stalled fetch of an image held its jobs for an hour

field-2. Found by a model that tested Squall with real tools.

**How it showed.** One layer stopped half way. Two jobs still waited after 200 s, beside an idle worker.

**Cause.** skopeo retries only after an error, and nothing watched its progress.

**Fix.** The fetch fails once its folder has not grown for a minute, and the jobs go elsewhere.

**Test.** `test_a_fetch_that_stalls_is_given_up` in `faults/test_images.py`.

**Cost.** A registry that takes over a minute to begin a layer is tried again and again.
