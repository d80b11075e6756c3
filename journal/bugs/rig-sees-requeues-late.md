# Past capacity, the rig called timely requeues late

overload-2, found by a model that tested overload.

**How it showed.** In `release-day-short.toml` far past capacity, the rig's longest requeue was 70 to 76 s, and some runs reported 200 violations of promise 5. The servers' counters had risen within 40 s.

**Cause.** A sight was the rig's only proof of a requeue. A lost zone has 18 pages of orphans, and a page that was refused, or only waited its turn, was read long after the requeue. Only a poll that failed outright excused that.

**Fix.** After the run, the rig reads the attempts of each orphan that it did not see leave in time. The recorded end clears an orphan only if no sight belies it, and its own partition accepted, before the deadline, a result that was sent after that end. A log commits in order, so the end had taken effect by then. A late record is now a violation even where the polls failed, which had given no verdict.

**Rejected.** Believing every record, as the finder first suggested. An end is dated when it is proposed, so a partition that committed it a minute later would have passed.

**Checked** by a model that reviewed the checks, which found the first fix too lax. It took any answered poll for proof, from the time that the poll was sent. But a page need not touch a hung partition, its answer may come 10 s later, and a read commits nothing. That model wrote the present rule.

**Tests.** `CommitsTest`. `CheckerTest`: `theRecordClearsAnOrphanWhosePageWaitedItsTurn`, and the three after it.

**Cost.** One more read of the late orphans at the end of a run. The rig asks `core` for a job's partition. Reads that time out with no 429 remain a known issue.
