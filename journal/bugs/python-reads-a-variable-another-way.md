# Workflows and calls still took the default of a variable that was set

callers-4 and callers-5, found by a model that tested the clients and connectors.

**How it showed.** Snakefiles that fail locally passed under the profile if they used `"X" in os.environ` or `setdefault`, or if another rule had `X=quick make`. An Executor's calls tested the default build if they read a copy of `os.environ`, or let a shell read `${X:-default}`.

**Cause.** Both checks listed some ways to read a variable.

**Fix.** A Snakefile that uses the environment at all may read any name that it quotes. A shell's variable is its own only after a whole assignment in the same rule. A call misses every withheld name when shipped code copies the environment, and those written as `$NAME` when it starts a process. A library's copy does not count, or any call that used `urllib` would fail.

**Tests.** `test_snakemake.py`: `test_nor_by_another_way_to_read_it…`. `test_executor.py`: `test_no_variable_is_missed_in_silence_by_a_copy_or_a_shell`.

**Cost.** More programs are refused until they name a variable or unset it.
