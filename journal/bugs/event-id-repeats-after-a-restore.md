# A restored job's failure had the event ID of its lost pass

steward-10, found by a model that tested the operator's tools.

**How it showed.** A job was queued at a backup, and then passed. After the restore it ran again, and failed. Both events had one `eventId`, so a receiver that drops repeats kept the pass.

**Cause.** The ID was only the job's and the kind of event, but a job can end once in each history.

**Fix.** An event stores the tag of its partition's branch, and its ID has that. So its repeats keep their ID through reboots and restores, and a second end gets another.

**Test.** `test_gone_back`: `test_a_job_that_ends_again_sends_an_event_of_its_own`.

**Cost.** IDs are up to eight characters longer once a partition has begun a second branch.
