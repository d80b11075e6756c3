# A job of four tasks ran one and passed, if its `srun` was in another file

Found by a model that tested the clients and connectors (connectors-3).

**How it showed.** With `--ntasks=4`, a plain `srun` in a sourced file ran only rank 0.

**Cause.** Submission looked for `srun` in the main script alone, and the stand-in never looked at the number of tasks.

**Fix.** The stand-in fails the job unless the count is 1 or it is given `-n 1`, and tells its task that it is the only one. It no longer needs `SLURM_TASK_PID` to do so. Submission now lets `srun -n 1` through.

**Test.** `test_no_directive_for_files_changes_a_verdict`.

**Cost.** None.
