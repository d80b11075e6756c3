# An action that spared many values stalled its partition

Found by a tester, a model, who held a million rows with 50 conditions of `--where KEY!=VALUE`. It took 4.2 s, in one step of the partition.

**Cause.** Each condition read all of the rows again.

**Fix.** The values that are spared in one column are looked for in one pass. The same jobs are picked, so entries apply as they did.

**Test.** `ReadCostTest.sparingManyValuesOfAColumnReadsItsRowsOnce`.

**Left.** Conditions on different columns still take a pass each, over the rows that are left.

**Cost.** A row's value is looked up in a set, where it was compared with one value.
