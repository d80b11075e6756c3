# All rows got the first image's setup

runner-1. Found by a model that tested the worker.

**How it showed.** With `--image 'oci-archive:{fw}.tar'` and a setup that copies the firmware, the bad build's job ran the good build and passed.

**Cause.** The setup's key is made once for the sweep, before placeholders are filled in.

**Fix.** The worker adds the key of the image that it fetched. That covers the API and `job:` inputs too.

**Test.** `test_each_rows_image_gets_its_own_setup` in `faults/test_images.py`.

**Cost.** None.
