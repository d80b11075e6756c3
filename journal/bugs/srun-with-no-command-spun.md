# `srun` with no command never ended, and a missing `scontrol` passed

callers-7, and a lead beside it. Found by a model that tested the clients and connectors.

**How it showed.** `srun $(sed -n 5p commands.txt)` spun on a blank line. A loop over `scontrol show hostnames`, or a script for Grid Engine, ran no test and passed.

**Cause.** `exec` with no words returns. Nothing looked for Slurm's other commands, or another scheduler's directives.

**Fix.** `srun` ends the job. A script that runs `scontrol`, `sbatch` or `salloc`, or has only another scheduler's directives, is refused.

**Test.** `test_no_directive_for_files_changes_a_verdict` and `SbatchTest.aScriptThatNeedsMoreOfASchedulerIsRefused`.

**Cost.** A harmless call needs `--sbatch-ignore scontrol`.
