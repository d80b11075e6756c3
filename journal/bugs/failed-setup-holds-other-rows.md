# A setup that fails in one row's image holds the other rows

verdict-fixes-12. Found by a model that tested [the fix for a shared setup](rows-share-one-images-setup.md). **Open.**

**How it shows.** With an image for each row, the setup fails in the first image. The sound image's rows never start, beside an idle worker.

**Cause.** A worker is barred from a failed setup by its key, of which a sweep has one. When the bar ends, the failed rows come first again.

**Left to try.** Give each image's rows a lane and a key of their own, as single jobs have. To send failed rows to the back would be simpler, but a sweep's waiting jobs are a set in the order of their indexes.

**Test.** `test_a_setup_that_fails_in_one_rows_image_holds_no_other_row` in `faults/test_images.py`, which is expected to fail.
