# One verdict, however it is asked for

Testers of f2ec0117 found seven ways in which one gate passed where another failed. `JobCounts.allSucceeded` was already the one rule, but it takes counts,
and five places made those: a scan, the tallies, a sweep's parts, one job, and an export. Only two of them knew of a skipped failure.

## The mark is on the job

The servers now mark each job that skipped a failure, and every count is a sum of what its jobs say. That mended one job's verdict, exports and JUnit at once,
and removed a workaround from `wait`.

| Option | |
|---|---|
| Work it out again in an export, from the family | A second copy of the rule. An export of a rerun alone lacks the family |
| Take the mark from the sweep's line | It is for the whole sweep, so a filter would fail tests that passed. Kept only for older files, and only for their skipped jobs |
| **The servers mark the job** | Chosen. It costs a fold of one index for each skipped job of a rerun that is read. That was not measured |

A queue's tallies cannot hold the mark, since a waiver or a pass in another sweep clears it. A scan of the queue would cost by all its batches.
So the store lists the few batches that could have it, in `DoubtfulPasses`, and a count asks those. The list is built once, when older data is opened.

## A pass waits for a cancelled run's last words

A cancel ends a job at once, but its worker may have seen a case fail in the seconds before. That word turned a verdict after gates had passed.

| Option | |
|---|---|
| End the job only when its worker answers | Breaks the promise that a client sees its own cancel |
| A new count, for gates to wait on | Programs of f2ec0117 do not know it. They would pass too soon, or fail a sound sweep |
| Let the cancelled run stand meanwhile | It would hide an earlier failure from `rerun` and `waive`, just when people use those |
| **Count the test as running, only with reruns, and only if it would pass** | Chosen. Every client waits, with no change. A failure is still told at once |

`LastWords` keeps those jobs until the worker's last report, or the deadline that the lease had. Workers now send that report even if it is empty.
A worker that stalls for longer can still turn a verdict later, so `delete --from` also compares the count of such failures.

## A pass that is in doubt

Word of a failure can come after a job has passed. Its result stays, so the job gets the same mark as a skipped failure, which clients of f2ec0117 already heed in counts.
It ranks as a failure among its test's runs. The first plan also placed it over newer passes, as a late failure before a cancel is. That would fail a rerun that had truly passed the case, and such reruns are judged one by one anyway.

A waiver clears the doubt, and is in the record of actions. It does not count in `waived`, which is part of `failed`: gates add that to `succeeded`, so the job would count twice, and could hide a failure.

## The check

`OneVerdictTest` plays the worker on a real server. For eight seeded families it asks `wait`, `Count`, `GetSweep`, each job, JUnit, two exports, `--after`,
a repeated `submit --wait` and the queue, with and without filters and reruns, and demands one answer. Its first seeds were close together, and most families failed for some other reason, so with the job's mark taken out only one of twelve noticed. Skips are now likelier, and six of eight notice.
It does not ask the Python client, which reads the same counts, or a webhook.
