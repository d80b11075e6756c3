# A suite passed after its folder or its image was removed

runner-10. Found by a model that tested the worker.

**How it showed.** Two failing suites found no test, and passed.

**Cause.** The worker looked at the folder above the job's, and at an image only before a start. Saves and exits had separate checks.

**Fix.** One check serves both, and covers the job's folder and its image. A job that removes its own folder looks the same, so its fifth such exit counts. That is no pass if one of the earlier ones failed beyond its retries.

**Test.** `TroubleTest.nothingCountsAfterOnlyTheJobsOwnFolderWasRemoved`, and `test_no_pass_counts_after_part_of_the_image_was_removed` in `faults/test_images.py`.

**Cost.** A stat of each of the image's folders at each save and exit. A job that removes its own folder runs five times or more.
