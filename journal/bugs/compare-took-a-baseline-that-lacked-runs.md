# `compare` took a baseline that may have lost runs

repair-6. Found by a model that tested restores.

**How it showed.** After a restore had lost the old sweep's passing rerun, a new failure counted as an old one, and the comparison passed.

**Cause.** Only the new sweep was checked for a loss.

**Fix.** Both are.

**Test.** `ComparisonTest.aSweepThatMayLackRunsIsNotCompared`.

**Cost.** After a restore, a baseline needs `waive --loss` too.
