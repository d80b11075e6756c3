# An empty `--file` or `--cwd` meant the submitter's folder

Found by the models that searched 0.2.0 for bugs.

Java takes an empty path for the current folder, so `--file "$UNSET"` shipped all of it, tokens included.

Every option of every command that takes a path now refuses an empty one, in `Parsers`. Tests: two rows of `SubmitTest`. Cost: write `.` for the current folder.
