# Pages of very large jobs were too large for a stock gRPC client

Found by a tester, a model, who listed and followed jobs whose commands took 1.5 MB once filled in. The first page had 4.5 MB, and the client gave RESOURCE_EXHAUSTED.

**Cause.** A page took jobs until it had 3 MiB, and left 1 MiB for the last. A job can take over 2 MiB.

**Fix.** A page takes no job that would carry it past 3.75 MiB, unless it is empty. Where a partition's answer goes in whole or not at all, at most 1 MiB is asked for.

**Test.** `LargeInputTest.pagesOfTheLargestJobsFitAStockClient`.

**Cost.** A full page from one partition takes up to three queries, not one.
