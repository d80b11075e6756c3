# The job's user had no name in an image

field-4. Found by a model that tested Squall with real tools.

**How it showed.** `whoami` failed with "unknown uid".

**Cause.** The image's own user is ignored, and its `/etc/passwd` lacks the job's.

**Fix.** After a fetch the worker adds a line to that file and to `/etc/group`, if the number is missing. It follows links only within the image.

**Test.** `test_every_job_user_has_a_name_and_reads_the_whole_image` in `faults/test_images.py`.

**Cost.** None.
