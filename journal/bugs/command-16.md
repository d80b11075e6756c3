# `logs -f` doubled or dropped output

It finds what is new by where two looks at the last 64 KiB overlap. A write that ended inside a character left U+FFFD at the end of one look, so the next did not fit and was printed whole.
Equal lines fit in many ways, and the longest fit dropped lines with no notice.

A live look now keeps back an unfinished end until the next. That mends the doubling, with workers of any version. Where a full look fits the last in several ways, the command says that output may be missing.

Those lines are still not printed. That needs an offset from the worker in each tail, and a stored one in each result for the last look, and was not done. `SQUALL_OUTPUT` has the whole output.

Tests: `OutputFollowerTest`. No cost.
