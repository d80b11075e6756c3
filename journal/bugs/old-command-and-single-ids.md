# The command of 0.3.0 does not find a single job in an export

Found by a tester, a model.

**Trigger.** Submit one job to upgraded servers, and export it. With the command of 0.3.0, run `squall status JOB --from FILE` or `squall results JOB --from FILE`.

**How it shows.** It exits with 2, and says that the file holds no job with that ID, though it does. With `--queue` in place of the ID it counts the job. Today's command finds it.

**Cause.** To read an export, the command parses the ID as a server would, and [a single job's ID](../single-jobs.md) had a form without a dash, which 0.3.0 does not know. Its calls to a cluster pass the ID on as it is.

**Fix.** A single job's ID has the released form again, as in `j1c9x4ab-10003`. Its index is mixed into the top bits of the number, so no two jobs look like one submission, and follows the dash on top of 10,000, which no submission reaches. Nothing stored changed. `IdsTest` holds every ID to what 0.3.0 parses.

| Not chosen | Why |
|---|---|
| A new format number in exports | The old command writes exports too, with the old number |
| The batch's number, a dash and the index | The old `export` would ask for one job of 1,024 before it overwrote the only record of the others |
| A serial number for each index | Up to 1,024 times as many are used, so a restored cluster is that much likelier to repeat one |

**Cost.** Such an ID has up to 19 characters, where it had 15, and `LostHistoryTest` now allows that. Those of 0.3.0 had up to 18. Its 70 bits do not fit in 15 characters of the released form.
