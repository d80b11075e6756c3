# A misspelt axis in Python ran the literal `{test}`

Found by a tester, a model, who tried odd calls of the Python client.

**How it showed.** `product={"tests": ...}` gave each job the text `{test}`, with no warning. Many test runners pass when no test matches.

**Cause.** Only `rows` were compared with the names that the job asks for.

**Fix.** A product is refused if the job both asks for a name that is no axis, and leaves an axis unused. Either alone is common: a program's own braces, or an axis that only repeats the job.

**Test.** `test_a_misspelt_axis_is_refused`.

**Cost.** A job that means both must name its axes, as in `env`. The message says so.
