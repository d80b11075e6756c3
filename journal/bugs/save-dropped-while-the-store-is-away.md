# A large save was dropped for good while its worker lacked the store

deckhand-4. Found by a model that tested the worker.

**How it showed.** A worker's mount was away for 45 s, in which a job saved. At a later drain the job was released without that save.

**Cause.** The upload was given up after 30 s, though the job ran on there.

**Fix.** While the job runs, the upload waits. Once the job is on its way out, the 30 s apply again, so that it can go to a machine that has the store.

**Test.** `test_store`: `test_a_running_jobs_save_waits_until_its_machine_has_the_store_again`.

**Cost.** The save keeps its room on the disk meanwhile.
