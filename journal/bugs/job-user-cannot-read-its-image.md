# Under `--job-user`, a job could not read its image

runner-9. Found by a model that tested the worker.

**How it showed.** A suite found no test in a home folder of mode 750, and passed.

**Cause.** The image is unpacked as the worker's own, with its modes.

**Fix.** For another user, the worker opens the whole tree for reading. To keep the owners would help only where the IDs agree.

**Test.** `test_every_job_user_has_a_name_and_reads_the_whole_image` in `faults/test_images.py`.

**Cost.** One walk of each image. Such a job sees wider modes than the image has.
