# Outputs that waited for the store failed other jobs

deckhand-8. Found by a model that tested the worker.

**How it showed.** S3 refused uploads for two minutes, but took the servers' probe. Ended jobs kept their folders, the disk filled, and 14 of 20 sound jobs failed.

**Cause.** A job that only waits for the store gives up its slots. The job that got them was blamed for the full disk, since that had room when it began.

**Fix.** A disk that is in trouble while it holds such a folder counts against no job. To keep the slots instead would stop jobs that need no store.

**Test.** `test_worker_room`: `test_no_job_is_failed_for_the_room_that_waiting_outputs_take`.

**Cost.** A job that truly fills the disk gets its verdict only once those uploads have ended.
