# Ordinary bash wrappers were still killed by the checkpoint signal

Found by a tester, a model, who wrote five wrappers with a trap on `EXIT` that the manual says are spared.

**How it showed.** Each was signalled, its trap removed the program's scratch files, and the last save was lost.

**Cause.** `ExitTraps` searched the raw text. It took `--source`, a comment, an argument `10`, `trap --` and an escaped quote for signs of other traps.

**Fix.** `ShellCommands` cuts the script into commands, and only a command's first word and `trap`'s own arguments count. A script that it cannot read is signalled, as before.

**Tests.** `CheckpointFileTest.soIsOneWithWords…`, and four more cases of `aWrapperThatAlsoTraps…`. No cost.
