# A Slurm script tested the default build, or no build, and passed

toolbox-5 and toolbox-6, found by a model that tested other tools. Slurm's side is from its manual.

**How it showed.** `module load candidate` was "not found", and the script went on. A program on the submitter's `PATH` gave way to the worker's. `srun fwtest` missed a program in the working folder. A script searched `slurm-ID.out` for failures, and there was no such file. `$((SLURM_JOB_ID % 1000))` was 0 in every job, and `%03a` was refused.

**Cause.** The wrapper gave a script only the variables that it reads by name.

**Fix.** The wrapper puts the submitter's `PATH` first. Bash's hook for unknown commands ends the job at `module`, or at a function that the submitter exports. That is exact, where reading the text would refuse a script that defines `module` by sourcing a profile. `srun` also looks in the working folder, the default file is written for a script that names it, and a sum with the ID is refused.

**Tests.** `test_a_script_tests_the_build_that_it_would_under_slurm`, and `SbatchTest.aScriptThatWouldNotRunAsWrittenIsRefused`.

**Cost.** The submitter's `PATH` is stored with the job's files.
