# A Slurm script tested the default build, or no build, and passed

toolbox-5 and toolbox-6, found by a model that tested other tools. Slurm's side is from its manual.

**How it showed.** `module load candidate` was "not found", and the script went on. A program on the submitter's `PATH` gave way to the worker's. `srun fwtest` missed a program in the working folder. A script searched `slurm-ID.out` for failures, and there was no such file. `$((SLURM_JOB_ID % 1000))` was 0 in every job, and `%03a` was refused.

**Cause.** The wrapper gave a script only the variables that it reads by name.

**Fix.** The wrapper puts the submitter's `PATH` first. Bash's hook for unknown commands ends the job at `module`, or at a function that the submitter exports. That is exact, where reading the text would refuse a script that defines `module` by sourcing a profile. `srun` also looks in the working folder, the default file is written for a script that names it, and a sum with the ID is refused.

**What failed.** A model that tested this found that a script on the `PATH` now ran unchecked, and that `PYTHONPATH` was still dropped (shellfish-2). An explicit `--output` was still missing in a fresh folder (shellfish-4). And `module purge 2>/dev/null` ended a job with no word (shellfish-8). All search paths are now passed on and followed, any file that a script names is written, and a stand-in writes past a redirection.

**Tests.** `test_a_script_tests_the_build_that_it_would_under_slurm`, and in `SbatchTest`: `aScriptThatWouldNotRunAsWrittenIsRefused`, `whatAProgramFindsByItselfIsFollowedToo`, `aFileThatTheScriptReadsIsWrittenEvenInAFreshFolder`.

**Cost.** The submitter's search paths are stored with the job's files, and a repeat of its key with others is refused (shellfish-9).
