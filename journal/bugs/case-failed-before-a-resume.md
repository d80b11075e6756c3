# A case that failed before a resume was forgotten

**How it showed.** A job with `--report` failed a case, saved past it, and lost its machine. It resumed, wrote a whole report of only the remaining cases, and passed.

**Cause.** Reports were read only when the command ended.

**Fix.** Each save carries the failed cases that the reports show. The attempt that resumes has them added to its own, unless it runs them again.

| Where they could go | Verdict |
|---|---|
| In the release of the lease | A machine that vanishes sends none |
| In a report of their own, before the save | A second round trip, and a withheld or dropped save would have to take it back |
| In front of the job's bytes, unknown to the servers | Every reader of a checkpoint would have to strip them |
| In a field of the checkpoint | Chosen. One fence and one sequence cover both. A flag says that the logged bytes are a whole `Checkpoint`, so a save with no failure takes the flat path as before |

**Cost.** The reports are read in the second for which a save is held anyway. TAP is read on from where it was left. CPU time, on a shared machine:

| Report | First reading | Unchanged | One more case |
|---|---|---|---|
| 100,000 cases of TAP in the output | 400 to 540 ms | 0.2 ms | 0.4 to 1.2 ms |
| The same in a file, whose start is checksummed again | 250 to 430 ms | 0.2 ms | 1.6 to 7 ms |
| 97 MB of other output | 1,600 ms | 0.2 ms | 0.4 to 0.8 ms |
| 100,000 cases of JUnit | 190 to 290 ms | 0.1 ms | 170 ms |

Reading all again at each save would cost the first column each time. A job with a checkpoint signal may save only as its machine goes, so its reports are also read every 10 s.
Ten failed cases add 338 bytes to a save.

**What the plain design got wrong.**

- Reading when the save comes due, a second later, would see tests that the stop itself has killed. So the reading begins at the save, the output is cut there, and the kill waits for it, for up to a second.
- Half a line of TAP may still gain `# TODO`, so only whole lines count.
- Only its end tells that a report is `prove`'s, whose cases have other names. It is read both ways.
- Two TAP files each have a case "1", so a case is known by its name and its file.
  At first a retry went by name alone, since some tools put the time in each file's name. A tester, a model, ran one suite on two boards: the retry resumed past the board that had failed, and the other's pass cleared it. So a job whose reports change their names now needs a rerun.
- A `Bail out!`, or a program that died under `prove`, has no failed case, and was forgotten. Each now stands until its report or program has a case again.
- A fixture is listed only when it fails. It counts as run again once a case of its suite has run.
- A digest of all that ran, as retries use, cannot be merged over several resumes. So each failure has a hash. Past 8,192 of them the job cannot pass without a rerun.
- The first version kept every name, to number namesakes. That is up to 14 MB for 200,000 cases, in each job of a worker with 1 GiB. It now forgets them at every 50,000.

**What is left.** A failure that no report showed at the save: most tools write JUnit only at their end. And TAP cases without names, if the resumed job numbers them from 1 again.
A report that a crash cut short looks like one that is still being written, and so does a subtest before its parent's line. Asking the resumed job to write every unfinished report again would catch the first,
but would fail each sound job that names its reports by the time, at every resume.

**Tests.** `SuitesTest.aCaseThatFailedBeforeASaveOutlivesItsMachine`, `ResumedReportsTest` and `ReportWatchTest`.
