# A setup that failed in one row's image held the other rows

verdict-fixes-12. Found by a model that tested [the fix for a shared setup](rows-share-one-images-setup.md).

**How it showed.** With an image for each row, the setup failed in the first image. The sound image's rows never started, beside an idle worker.

**Cause.** A worker is barred from a failed setup by its key, of which a sweep had one. When the bar ended, the failed rows came first again.

**Fix.** Such a row's lease has a key for its image, and a row whose setup has failed waits in that key's lane, as a single job does (`SetupLanes`). `explain` goes by the lane's key.

**Tests.** `RowImagesTest`, and `test_a_setup_that_fails_in_one_rows_image_holds_no_other_row` in `faults/test_images.py`.

**Cost.** Each row of a failing image is leased once, and then takes memory. So past 10,000 in a partition, a failure bars the whole sweep again, and sound rows behind those come slowly. Equal images under different names no longer share a setup's run.
