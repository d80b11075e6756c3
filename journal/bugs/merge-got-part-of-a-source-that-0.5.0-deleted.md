# A merge could get part of its input, if 0.5.0 had deleted a source with reruns after a loss

K13. Found by the model that wrote the record of deleted sources, by reading.

**How it showed.** A merge that was freed before the loss got the files of the partitions that had kept theirs, and no refusal.

**Cause.** That release's record of the runs holds no verdicts.

**Fix.** The same delete also kept which indexes had not passed, for late dependants. That is of all runs together, so it counts only against a run that has no pass with files there.

**Cost.** A merge is also refused if its run passed with no files, a later rerun failed, and 0.5.0 deleted both.

**Test.** `WholeInputTest.norDoesItIfThatSourceHadARerun`.
