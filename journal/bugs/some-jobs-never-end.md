# Some jobs never get a verdict

inherited-51. Found by a model that tried the known issues.

**How it shows.** A job fills the work disk outside its folder with `fallocate`, and fails. After 12 attempts it was still queued. By reading, so is one whose folder a cleaner takes in every run, and one [whose lease cannot be described](lead-undescribable-lease.md).

**Cause.** A failure on a full disk counts only against a job that [wrote much of it](worker-12.md), and reserved space is not written.

**Tried.** To count the blocks that a job reserved. The kernel keeps no such count: after `fallocate -l 20M`, `/proc/PID/io` showed no bytes written on tmpfs, and one block on ext4.
One bound on hand-backs of every cause would end it, but would fail the sound job under which another program filled the disk.

**Left to try.** Keep some room in reserve, free it, and see whether the job fills that too. A stranger that keeps writing would then fail a sound job, which is worse than this wait.

**Decided.** Each time that such a job fills a disk which had room is a [strike](../attempt-life.md#one-count), so it fails once room has been made four times, or on its fifth machine. While every disk stays full, it waits like any other job: its record is then that of a sound job under which a stranger filled the disk.

**Test.** `test_worker_verdicts`: `test_a_job_that_reserves_the_disk_outside_its_folder_fails`. The other ways have none.
