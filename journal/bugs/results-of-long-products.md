# Results of a few sweeps with long products stopped the cluster

overload-4, found by a model that tested overload.

**How it showed.** Eight sweeps each had a product list of 75,000 values. When their results came in mixed order, renewals and reads stopped for a minute, and thousands of leases ran out.

**Cause.** The values lay in the sweep's header, and a partition's cache holds only two headers of that size. So most results read and parsed a megabyte, on every replica, in the loop that applies renewals.

**Fix.** A product of over 1 KiB is kept in pages, as rows are (`Products`). Only a filter on a column, a rerun and a reinstall put it together again. Keeping the few flags that a result needs would have left grants and reads as they were.

**Cost.** It needs entries of format 10, so a sweep that 0.4.0 accepted keeps its large header. A call that names such a sweep reads all its pages once.

**Test.** `ProductsTest`.

**The first fix stalled filters** (store-fixes-6, found by a model that tried to break it). `results --where` on a product of 75,000 by 20 never answered, since each window of the scan put the product together again. A partition now keeps the last two that it has put together, while the heap has room.
