# A second run took the retry of a job that needs its last save

**Trigger.** A sweep with `--retries 1`, whose jobs save, exit with 1 at once, and pass when they resume. One machine fails five of them in a row, and other machines fit. On three workers of eight slots, all 24 such jobs failed.

**Cause.** That machine looked broken, so it dropped its jobs' last saves and handed them on. Each second run failed as the first had. Both failures stood, and no retry was left.
A machine that vanished while it still held such a failure lost the save too.

**Fix.** A provisional failure with a retry left carries its save to the servers, which keep it in the verdict. A run that lacks that save only *repeats* the try.

| The failure | Its save | The repeats |
|---|---|---|
| Is erased | Goes with it | Count as any other runs do |
| Stands, or a repeat's failure does | Becomes the job's checkpoint. If it was a repeat that stood, the retry gets that one's save instead, or none | Use no further retry, and their passes do not count |

A repeat that is handed back may have a checkpoint accepted. That voids the withheld save, by promise 3. The repeat then runs on to its own end, and the retry follows from there.

**The price.**

- A repeat's pass is thrown away when the first failure stands, and the retry waits for a repeat that is running. Such a job can end one run later. This needs a suspect machine, a retry and a withheld save.
- If a broken machine leaves unjudged, its false saves stand with its failures. Before, a retry covered such a failure, and the pass elsewhere counted. A sound machine with a flaky suite leaves the same record.
  On real processes, with a broken machine that left after 12 s, all 67 jobs that had met it failed, against none of 66 before. If it stayed until it was judged, none of 46 did.
- The save, of up to 1 MiB, passes through the log with each provisional report.
- A checkpoint can now take effect after its lease, though it was sent under it. The history's checker allows that only for the very bytes that a failure carried.

**What went wrong first.** Any machine may finish such a repeat, so its `Placement` is empty. The order of a sweep's buckets took that for none, and with settings by row the next grant halted the replicas.
Seed 124000012 found it, after 140 others had not.

**Not taken.**

| Option | Why not |
|---|---|
| Send the save whenever a retry is left | A broken machine whose suites save their failures would never be found |
| Leave out only the second run's failure | A flaky test would get a third try |
| Keep no save, and repeat the try until it fails with one | If the repeat passes, the retry starts afresh, and forgets a failure that the suite had saved |
| Keep the save on its machine | It would go with a reclaim, while the failure stayed |
| If the repeat that stood has no save, take the first failure's | Built first. The audit showed 13 flaky tests failing on the false save of a machine that was still to be judged |
| Put the withheld save over any later checkpoint | The job would go back in its work |

**Tests.** `RetryTest` in `faults/test_worker_blame.py`, `ReviewsTest`, and on simulated time `TrueFailuresTest` and `BrokenMachinesTest`.
