# A job that emptied and refilled the disk in each attempt got no verdict

Found by CI, where `test_a_job_that_fills_the_disk_outside_its_folder_fails` failed once. On one crowded core it failed in 10 runs of 18, and with the fix in none of 30.

**How it showed.** A job writes one large file outside its folder, fills the work disk and fails. Each later attempt first truncates or removes that
file, and fills the disk again. It was handed back for ever.

**Cause.** The worker [remembers who filled the disk](worker-12.md) until it sees room, and looks every 250 ms. If it looked just after the job had removed
its file, it forgot. It could not learn again, as only an attempt that *began* with room was judged by what it wrote.

**Fix.** An attempt is judged by the room that it had, whether that was there at its start or came later: `MachineHealth.tookMuchOfItsRoom`.
To keep an earlier filler's name for longer would have mended this test, but not a job that first meets a disk that others filled, nor a worker that has restarted.

**Cost.** None in time. A bystander that starts on a full disk, and then writes a quarter of the room that comes free, now counts as it would had it started with that room.

**Test.** `test_worker_verdicts`: `test_so_does_one_that_first_removes_what_it_filled_the_disk_with`, which fails every time without the fix. The test that failed in CI is unchanged.
