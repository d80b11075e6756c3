# access-9: two columns that differ only in case poisoned a sweep

Found by the models that searched 0.2.0 for bugs.

Columns `İ` and `i` have different variables, so both were accepted. The check of a priority column then read the first, and the
view of a job the second, and threw: listings got 500 and no worker got the job.

`Columns.check` refuses names that fold alike (see [gates-14](gates-14.md)). For sweeps that are stored already, the view reads
the column that was checked, the first in any case. See `ColumnsTest.refusesColumnsThatDifferOnlyInLetterCase` and
`StoredPoisonTest`.
