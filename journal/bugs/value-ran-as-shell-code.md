# A row's value ran as code in `sh -c`

Found by a model that checked the manual's caveats against the promises (inherited-37).

**How it showed.** With the value `bug #4711`, the rest of the command was a comment, and the job passed.

**Cause.** Values are filled in as typed, also inside a script. The manual only warned of it.

**Fix.** `InlineCode` finds the placeholders that stand in code, and whether each is bare, quoted or a whole command. The servers refuse a table, a product or a `rerun --set` with a value that would be syntax there. Rows are staged before their command is known, so staging notes which kinds of place each column would break. The command also names the line.

**Not taken.** Quoting the value, or putting a variable in its place, would silently change tables of commands and of options.

**What failed.** The first word with a dot or a slash after a shell was taken for its script, whose `-c` is no code. A model that tested the fix got past it with `bash --init-file env.sh -c`. An image after `--entrypoint sh`, and a user after `su -s`, did the same.

**Test.** `InlineCodeTest`, where a real shell judges seeded values, and `WrongPassesTest.noRowPutsSyntaxIntoAShellsScript`.

**Cost.** Staging scans each value once more, and stores one more field. Spaces and wildcards in a bare value still split and match. Rows that an earlier release staged are not checked.
