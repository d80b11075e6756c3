# One list of owed failures for each job

This replaces "A skip never erases a failed case" in [test-cases.md](test-cases.md). The rules are in [the manual](../docs/suites.md#a-failure-is-owed-until-it-passes).

## The problem

In 0.5.0 a failed case travelled with its attempt's ending: in a result, a hand-back or a save, each with its own encoding and
its own limit of 2 or 8 KiB. Every ending that lacked it was a false pass. On real processes we found five ways in which a case
failed, a later run skipped it, and the release gate passed:

- The worker got TERM 0.3 s after the suite had ended.
- TERM reached all processes 15 s after the failure.
- The case failed during the time that the job had to save.
- The job was cancelled and rerun, or its machine vanished.
- The case crashed pytest, which then wrote no report.

There were also two rules for what clears a failure, one for retries and one for saves, and digests for what had no room.

## The design

The worker reads the reports every 3 s, at each save, before it signals the job, and when the processes have gone. It sends each
new failure in a fenced report of its own. The partition keeps one list for each job (`OwedLists`), and a lease carries that list
with those of the test's other runs (`Owed`). `Failures` says what each failure asks for, and `Clearing` whether a reading gives it.

### How a failure leaves the list

| Option | Why not, or why |
|---|---|
| The worker sends removals like additions | An attempt passes the case and vanishes before its save. The retry resumes from before that pass, and skips the case |
| A save removes entries in the partition | Additions may overtake a save that waits for the store, and a withheld save is accepted much later. It also adds work to every save |
| A failed verdict removes what it passed | Whether a failure is recorded by a verdict or stands through a second run depends on the fleet, so the same history would get different answers |
| **Nothing leaves. Each sighting has an ID, a save lists the IDs that its work has cleared, and a pass ends the job** | Chosen. Order and repeats cannot matter, and a save's path in the partition is unchanged. A new failure of the same case has a new ID |

A rerun that has passed answers the runs that it was held to. In 0.5.0 a further rerun was still held to them.

### Failures that our own signal may have caused

A prototype that only added a last reading mended three of the five ways. But TERM made one suite print `not ok - killed`, which no
run can pass. So an entry has a *standing*. One that is first seen after a signal only forbids a skip. One that has lasted a second
with no TERM to all processes, or that a save has gone past, asks for a pass.

What a command shows at its own end is sent with the lower standing too, since a shutdown may void that end in the next second.
The partition raises it when the attempt ends as a failure. We considered holding the slot for that second instead, which would slow
every job of a bad build. A crash is sent in the same way, and counts for nothing until it is raised. Otherwise every shutdown
that cut a TAP report would fail each suite with a standing skip. If no report was read at all, the partition adds the crash itself.

A timeout keeps the rule of 0.5.0: all that its report shows is owed in full. Some wrappers write their true failures only on TERM.

### Crashes

We first meant to count only signals as crashes. But sanitizers, `make` and `|| exit 1` all turn a crash into exit code 1 or 2, so
any failure that no case explains is one. A crash forbids *new* skips. To know which are new, it keeps hashes of the cases that its
run had passed and skipped. The counts of 0.5.0 let one case stand for another.

A second run on a sound machine cannot clear a crash if the suite has an undeclared standing skip. If it failed for that, it would
confirm the broken machine's failure at once. So it reports a pass with a mark, and the job waits as it does after any skip, while
other jobs judge the machine. A conviction drops that machine's crashes, and keeps the cases that it failed by name.

### Placeholders

Holding an attempt to its own earlier readings would fail every suite whose tool writes a failing report at its start and replaces it
at its end, as ROS's `ament` does. Such jobs passed in 0.5.0. We first took back any report's only case if the same attempt replaced
that report. But a tester showed that `pytest -x`, followed by another run with the same report, looks the same, and passed. Now the
name must be `ament`'s, or match `--may-skip`. Other placeholders fail their jobs, and the message gives that remedy.

After a hand-back, the next attempt must be seen to show and replace the placeholder. It is read every 50 ms for its first 20 s.
A placeholder that lasts less than that still fails its job.

### Reports' names

0.5.0 let a sole report change its name, so `board-b.xml` cleared a failure in `board-a.xml`. A report that is named by its host or
attempt looks the same, and we now refuse both, with the report's name in the message.

## Counts

We ran 116 pairs of a failed run and a rerun on a real cluster of each version, with no `--may-skip`. They are the rows of
`ClearingTest`, and six sound reruns that we added because they look like evasive ones. We wrote the rows with the rule in mind, so
they are no sample of real suites.

| Version | False passes, of 54 | False failures, of 62 |
|---|---|---|
| 0.5.0 | 9 | 6 |
| This design | 0 | 8 |

The nine were four crashes, three renamed reports, one of Surefire's set-ups and one malformed report. Of the eight, three are standing
skips that `--may-skip` covers. One is a renamed report, one a mended teardown named `executionError`, and three are entries that their
tool lists only on failure, as in 0.5.0. The last are still a known issue.

An earlier trial on 85 such pairs, with no crashes, had tried exact names alone: no false pass, but 23 false failures of 44.

`OwedInAnyOrderTest` runs the worker's readers against simulated servers, with failures, skips, crashes, saves, TERM, lost machines,
cancels, retries and reruns in any order. In 2,400 histories it found no false pass, and no false failure but for undeclared skips
after a crash, which it allows.

**Its first version was too weak.** It passed, but missed three of four bugs that we planted, since most histories ended at an early
pass. Most later attempts now fail nothing themselves, so that only the list can fail them. It then caught a cancel that drops late
failures and a save that forgets its skips. It still misses IDs that do not change with each sighting, which `ReportWatchTest` catches.

**A tester then found three false passes that the model could not,** as it had no deletes, removed reports or nameless cases. A rerun
that failed did not keep what it had inherited, so deleting the original freed the next rerun; that one was new. A report that the job
removed lost its name, so another board's pass cleared it. And a nameless case was cleared by the next one, if it was left out. All are
mended, each with a test. So is a `tap:-` report that lost a failure to a full disk, which is now owed like a crash.

### A failure that comes after its lease has run out

At first such a report was refused and forgotten, so the next attempt could skip the case and pass, though the servers had been told.

| Option | Why not, or why |
|---|---|
| Treat every lost attempt as a crash | It needs no word from the worker, but each reclaim would fail every suite with a standing skip |
| Owe the case in full | The cut may have caused the failure, and a stale holder would decide a verdict |
| Fail a pass whose lease lacked it | The partition has only counts, so it would fail suites that skipped some other case |
| **It forbids a skip. A pass with skips whose lease lacked it is void, and the job runs again** | Chosen. The report is still answered as stale and writes no result, and the guess costs one run |

If the job has passed before the report comes, nothing can be done, since a result is final. That is now a stated limit.

## Comparisons

A failed attempt now keeps its report, with its long list in the store, and `LatestCases` folds it like any run. The collector keeps
those lists for as long as the job, and exports carry them, which made format 3. A job keeps the reports of 19 failed attempts.
Past that a comparison is refused, though the verdict does not need them. Attempts of 0.5.0 have only their failures, and are
refused if those were a digest.

## Costs

The reports of a job that owes nothing are only scanned, and no case is kept in memory. From its first failure on, the worker keeps
each case's name. A list is rewritten whole with each addition, up to 2 MiB. 0.5.0 let a rerun pass after any number of failures, by a
digest of all that ran. Past about 20,000 we now refuse, by name. We did not measure the readings' CPU time on a full machine.

Saves of 0.5.0 kept a rerun's passes in another form, which we do not read. A rerun that resumes across the upgrade must pass
those cases again, or it fails and names them.
