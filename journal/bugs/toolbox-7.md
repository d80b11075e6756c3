# A Snakemake workflow built the default firmware, and passed

toolbox-7 and toolbox-8. Found by a model that tested the connectors. An earlier one saw the deleted job.

**How it showed.** With `FW=candidate`, jobs built the default if a parameter held `FW=`, or if the variable was read in a computed include, an imported module or a rule's script. A Snakefile that named `PYTHONPATH` was refused though that was unset. A deleted job ended Snakemake, and left its other jobs running.

**Cause.** Any `NAME=` in the job script counted as a passed variable, and only plain includes were read. The profile set `PYTHONPATH` itself.

**Fix.** Only the assignments before Snakemake's own command count. The check follows local imports and named scripts, and takes a computed include for any `.smk` file within three folders' depth. The profile changes no variable. A job that is gone counts as failed, so its step runs again.

**What the first fix missed** (shellfish-5, from a model that tested it). `cd fw && ./build.sh`, a script with no suffix, `sys.path.insert`, and `FW=` in another rule. A file is now looked for in every folder that its caller names, and gets only what its own rule sets.

**Not chosen.** Passing the whole environment, as Slurm does. Every reader of the job would see the submitter's keys.

**Tests.** The last five in `test_snakemake.py`.

**Cost.** More workflows are asked for `--envvars`. A variable that only a compiled program or a Makefile reads is not seen, as for any job.
