# A script from Windows passed if no command plainly named it

A lead of the models that tested the checks of scripts, shown on a real cluster by the model that mended it.

**How it showed.** `set -e`, `false`, `echo ok`, saved with carriage returns, passed under `for t in *; do bash $t || exit; done`, `cat t | bash` and `find | xargs`. In an `--input` it did so even with `#!/bin/bash`, and with none also under `bash < t`. Python's client missed one behind 1 MiB of other scripts too. `run-parts` cannot start such a script, and fails.

**Cause.** An input's scripts were checked only if a reading of the command led to them. A file with no `#!` and no usual ending counted as data.

**Fix.** The line ends of every shell script are checked, shipped or in an input, whatever the command. A line `set -e` or the like that Windows has spoilt, in the first 4 KiB of a file that is not prose, also marks one. The rule is in `Script`, and Python's client has the servers apply it.

**Tests.** `JobScriptsTest.aSpoiltSetShowsAScriptHoweverItIsRun`, `SbatchTest.anInputsShellScriptFromWindowsIsRefusedHoweverItIsRun` and `test_a_shell_script_from_windows_is_refused_however_it_is_reached`.

**Cost.** An input with such a script is refused by name even if the job never runs it, and needs `--input-as-is`. The command and the Java client read the start of each file of an input once more.

**Still open,** each with a test that is expected to fail:

- A script with none of those marks that no shell is seen to read. It cannot be told from a table or an expected log, whose line ends are sound. The right to execute does not help, since every file of a Windows drive has it.
- Another scheduler's directives or index in an input's script that the search does not reach. To check all would refuse any source tree that also holds its Slurm scripts, or a library that knows of Slurm.
