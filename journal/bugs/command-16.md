# `logs -f` doubled or dropped output

Found by the models that searched 0.2.0 for bugs.

It finds what is new by where two looks at the last 64 KiB overlap. A write that ended inside a character left U+FFFD at the end of one look, so the next did not fit and was printed whole.
Equal lines fit in many ways, and the longest fit dropped lines with no notice.

A live look now keeps back an unfinished end until the next. That mends the doubling, with workers of any version. Where a full look fits the last in several ways, the command says that output may be missing.

The worker now also tells how many bytes came before each look, and before the output of each result and of each failure that is retried. The command joins looks by that. It falls back on the text
with an older worker, where the output is not UTF-8, and for the last look at an attempt that was handed back or cancelled.

Tests: `OutputFollowerTest` and `faults/test_worker_output.py`. Cost: six new fields, and a few bytes in a result whose output was cut.
