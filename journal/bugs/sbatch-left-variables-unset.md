# A Slurm script ran no test, or its default build, for want of a variable

Found by a model that tested the clients and connectors (connectors-4, connectors-5).

**How it showed.** A loop up to `SLURM_GPUS_ON_NODE` ran no test. With `--chdir`, `SLURM_SUBMIT_DIR` named the wrong folder. `FIRMWARE=candidate squall submit --sbatch` tested `${FIRMWARE:-stable}`. All passed.

**Cause.** Only a few of Slurm's variables were set, and none of the submitter's, though Slurm passes them all by default.

**Fix.** One rule, in `SlurmVariables`: a variable that the script or a visible helper reads is as under Slurm, or the script is refused by that name. Passing the whole environment would store tokens. Snakefiles get the same check. The first search for helpers did not follow `cd`, `make -C` or `python -m`, as a model that tested it found (tool-fixes-6).

**Test.** `SbatchTest.eachDirectiveSetsItsVariable`, `aScriptThatNeedsAnotherOfSlurmsVariablesIsRefused` and `aVariableThatIsSetHereAndReadThereIsNotDropped`; `test_a_rule_takes_no_default_for_a_variable_that_is_set_here`.

**Cost.** A script that extends `LD_LIBRARY_PATH` is refused where that is set, until it is passed or unset. The check reads text, so it cannot see what a compiled program looks up.
