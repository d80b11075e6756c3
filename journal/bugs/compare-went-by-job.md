# `compare` passed a new failed case unless it was asked for cases

inherited-20, and pages-2 on the dashboard. Found by a model that read the admitted limits, and one that tested the dashboard.

**How it showed.** A job failed one case yesterday and two today. The command warned and exited with 0, and the page said "no worse".

**Cause.** Jobs were the default, even with reports.

**Fix.** `Comparison` goes by case if both sweeps have reports, so the command, the API and the page all do. If a list was never stored it goes by job, and refuses if any job still fails.

**Test.** `ComparisonTest.sweepsWithReportsGoByCaseUnasked`.

**Cost.** The default reads every result, which takes about three times as long.
