# The 101st backup gave away the oldest pin

Found by two models, which tested the store and the operator's tools (store-13, admin-3).

**How it showed.** A release's backup lost its files once the pins of 100 later ones were let go.

**Cause.** Past 100, the second pin took over the first, under its own ID.

**Fix.** Pins are never merged. The limit is 10,000, and a backup past it is refused by name. The collector reads only the marks of the newest pins that could hold an object, so their number costs it nothing.

**Tests.** `CollectorTest.aPinOutlastsAnyNumberOfLaterOnes`, in place of the test that asserted the merge.

**Cost.** About 40 bytes in the cluster's settings for each pin.
