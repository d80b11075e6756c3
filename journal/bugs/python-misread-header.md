# The Python client took a misread spreadsheet, and its gate passed

Found by a tester, a model, who followed the manual's recipe with a file of semicolons.

**How it showed.** Every job got the literal `{test}`. `unittest -k` then matched nothing and passed, so `all_succeeded` was true for a failing suite. A missing header, a title and `test, fw` did the same.

**Cause.** Only the command compared a job's placeholders with the header.

**Fix.** `sweep(rows=...)` refuses rows that have none of the columns that the job asks for, a lone column with a separator in its name, and a name that matches only without its spaces.
The empty rows of a `csv.DictReader` are passed over, as the command does.

A tester, a model, then passed falsely with a placeholder in quotes or in `env`, and with a shipped script. Those now count as asking for a column.

**Tests.** `test_a_file_whose_header_is_misread_is_refused_with_the_cause` and its two neighbours.

**Cost.** A command with a bare `{word}` of its own, whose job names no column, is now refused. The rule is written in both Java and Python. The servers cannot hold it, as they do not know of `--as-is`.
