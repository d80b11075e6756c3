# A refusal's own advice dropped a Slurm script's variables

clients-11. Found by a model that tested the clients.

**How it showed.** A script had `--export=ALL,FW=candidate`, and was refused under `SBATCH_EXPORT=NONE`. The user added `--export=ALL` as advised. The job tested the default build, and passed.

**Cause.** As in Slurm, `--export` outweighs the whole line, and the advice left out its names.

**Fix.** The advice repeats the names of the line and of `SBATCH_EXPORT`. Any `--export` that drops one of the line's gets a warning. It is not refused, since Slurm's users do that on purpose.

**Test.** `SbatchTest.theAdviceThenKeepsEveryNamedVariableAndAnyOtherChoiceIsWarnedOf`.
