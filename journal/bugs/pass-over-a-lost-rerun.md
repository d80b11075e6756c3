# An earlier pass stood for a rerun that had failed and was lost

Found by a tester, a model, who read the fix of [partition-2](partition-2.md).

**How it showed.** On four servers a test passed, and then failed in a rerun. `remove --lost` took its partition back to before the rerun, and `wait --with-reruns` exited with 0.

**Cause.** A lost part is made again with its jobs cancelled, and a result stands over a cancelled rerun.

**Fix.** A job whose record was lost may have failed, so `Fold` ranks it with those that have a result. It fails a gate until a later run passes. Its cancel reason marks it, so this
also holds for exports, and for parts that were made again before the upgrade. The same pass had five more ways to stand:

| Way | Now |
|---|---|
| A gate asked in the moment before the repair. If the sweep's home had lost the rerun it passed, and otherwise it got 404 | Every partition is asked for the reruns. While one lacks any, the answer is 503 |
| `--after` was decided in that moment | Each part says how many reruns it knows, and a round in which they differ is begun again. After 1,000 such rounds the dependant is cancelled |
| All the rerun's jobs were lost, so it could be deleted as one that left no result | It stays while its original does |
| The lost failure had reached `--max-failures`, and the repeated cancel took the job that had failed | The cancel names the failures that it counted. A part that has fewer marks its unfinished jobs as lost |
| A rerun of 0.2.0 kept no list of its jobs, so its part stayed missing | The part is made with all of the original's jobs in that partition, as lost |

**Tests.** `LostNoticesTest`, `LostRerunTest`, `OneJobTest`, and on real processes `faults/test_lost_reruns.py`.

**Cost.** The entry format 5: earlier entries judge dependants and waivers as they did. A read with reruns of a spread sweep asks every partition for them, and not only its home.
A rerun of 0.2.0 may come back with more jobs than it had. One whose original was deleted stays missing, which passes no gate. If an earlier release had left a part missing,
a gate on its original gets 503 until another loss is repaired, where it got 404 or a pass.

## When the loss leaves no trace

A rerun lives in one partition if its sweep is not spread, and three servers lose all partitions together. Nor is there a trace of a lost result whose job is queued again, and then cancelled.
What is left is exactly the state of a cluster in which the test never failed.

**Fix.** A partition that may have given up entries passes no sweep from before, until somebody runs `waive --loss`. A count with reruns that would pass gets 409, which stops older clients too.
Dependants wait, since a cancel could not be taken back. The term tells a leader of the loss, so no message or file can be missed: see `LossTerms`.
A leader answers reads before its first entry commits, so those go by its term as well.

To write each rerun to a second partition was rejected: it does not help when all go back. A gate without reruns is left alone, since each pass that it counts did happen.
To count a restore as a loss was tried and undone: it stopped every pipeline of the new cluster, which the simulation caught in 7 seeds of 300. A backup answers as of its instant, as an export does.

**Tests.** `LostRerunTest`, `OldDisksTest` and `faults/test_lost_reruns.py`.

**Cost.** The entry format 6, a verb and a flag. The waiver is needed even if the survivor had everything, which nobody can know. A gate that passes takes one more read.
A group's 100,000th election looks like a loss. Most disks put back from old copies after a reboot still go unnoticed, and so does a loss that b9309d5a went on from.
A loss that 0.2.0 went on from is noticed, but too widely: its data cannot tell an old era from one that begins at the upgrade. So the upgrade marks every sweep in such a partition,
even those that came long after the loss, and each needs the waiver. That errs on the safe side. Two later fixes concern [jobs that need only a sweep's end](after-any-waits-for-a-waiver.md) and [late waivers](late-waiver-of-a-loss.md).

**What that missed.** A tester, a model, killed the last full copy while a replaced disk was catching up. That disk gave up its floor in a later poll, which skipped no terms, and the gate passed.
A floor that is given up while a voter is lost now counts as a loss, though its entries may never have been committed.
The tester also saw new spread sweeps marked after each later reboot, since a part counted as old until its home had welcomed the branch. A part now notes the last loss as it arrives: all its results come after that one.
