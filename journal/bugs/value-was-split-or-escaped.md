# A value was split, expanded or read as an escape

callers-6, -10 and -15. Found by a model that tested the clients and connectors.

**How it showed.** `sh -c 'run {test}'` ran `boot` for `boot cold`, and `python -c` read `\b` as a backspace. The advised `$SQUALL_PARAM_PRÜFUNG` gave `ÜFUNG`. Each failing sweep passed.

**Cause.** Blanks and globs were not taken for syntax, every language had a shell's quotes, and a shell's names are ASCII.

**Fix.** `InlineCode` refuses those values, by language. A shell script that reads such a variable is refused, and the advice is `--env`.

**Test.** `InlineCodeTest`, whose comparison with a real shell no longer ignores blanks.

**Cost.** A column of several flags needs an unquoted `$SQUALL_PARAM_FLAGS`.
