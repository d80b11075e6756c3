# A slice ended a plain shell script with INT

Found by a tester, a model, who used `--checkpoint-signal INT` and `--slice` on a script with no trap.

**How it showed.** Under dash a sound test failed with exit code 130. Under bash it ran twice.

**Cause.** Both shells catch INT, and die of it when their command has ended. The worker took that for a handler.

**Fix.** For INT it reads the script of every bash and dash, and spares one that sets no such trap. Other shells are still sent it, but their exit with 130 is [no verdict](t-worker-10.md).

**Tests.** `CheckpointFileTest.aShellThatOnlySeems…` and `aShellThatTrapsInterrupts…`. No cost.
