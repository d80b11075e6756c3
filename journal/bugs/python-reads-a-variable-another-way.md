# Workflows and calls still took the default of a variable that was set

callers-4 and callers-5, found by a model that tested the clients and connectors.

**How it showed.** Snakefiles that fail locally passed under the profile if they used `"X" in os.environ` or `setdefault`, or if another rule had `X=quick make`. An Executor's calls tested the default build if they read a copy of `os.environ`, or let a shell read `${X:-default}`.

**Cause.** Both checks listed some ways to read a variable.

**Fix.** A Snakefile that uses the environment at all may read any name that it quotes. A shell's variable is its own only after a whole assignment in the same rule. When shipped code copies the environment, the call misses each name that the code quotes other than to set it or to look it up directly. A process misses those that a string has as `$NAME`, unless it is given them. A library's copy does not count, or any call that used `urllib` would fail.

**A wrong first fix** let a copy miss every quoted name, and took `$NAME` from comments too. A model that tested it found four sound programs that failed (answers-3), and that a forked child's miss was lost (answers-4). `test_a_variable_fails_only_the_calls_that_may_have_read_it` covers both. Three sound Snakefiles were refused too (answers-9): `test_a_workflow_that_sets_the_variable_or_never_reads_it_is_sound`.

**Tests.** `test_snakemake.py`: `test_nor_by_another_way_to_read_it…`. `test_executor.py`: `test_no_variable_is_missed_in_silence_by_a_copy_or_a_shell`.

**Cost.** More programs are refused until they name a variable or unset it.
