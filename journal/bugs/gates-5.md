# A listing with reruns left out a failed test

Found by the models that searched 0.2.0 for bugs.

A page token named a place among the jobs of one index by the sweep of the run that stood for the test. If that rerun was cancelled or skipped itself before the
next page, the original stood again, had a lower ID, and was taken as listed.

The jobs of an index now come in the order of each test's first run, and the token names that run. It is the same whichever run stands. Never ending a page
inside an index was not taken, since reruns with `--set` can put more jobs at one index than a page may hold. Exports list in the same order.

Test: `GateTest.aListingTakesEachTestOnceThoughAnotherRunComesToStandBetweenPages`. Cost: the order within one index changes where reruns have different `--set` values,
and listing those compares parameters twice.
