# `reproduce` passed a job that could not start

Found by a tester, a model, who gave `--skip-on` the codes with which `cd` and `env` fail. The cluster failed the job, and `reproduce` called it skipped, with exit code 0.

The script's exit code was taken for the job's. The script now leaves a mark before its last line. Without the mark nothing is a skip, and 126 and 127 are
skips only if the program and its `#!` interpreter can be run.

A shell cannot tell a binary whose loader is missing from one that exits with 127, so at first that still counted as skipped. `reproduce` now reads the loader's name from the program, or from its interpreter.

Tests: `ReproduceTest.aJobThatCannotStartIsNotSkipped` and `norIsOneWhoseLoaderIsMissing`. Cost: none.
