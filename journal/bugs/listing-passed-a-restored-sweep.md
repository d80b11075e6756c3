# Both clients listed a restored sweep as passed, though its failed rerun was lost

Found by a model that tested the clients (clients-6).

**How it showed.** A report made from a listing with reruns passed where the command refused.

**Cause.** Only a count is refused after a loss, and only the command asked for one.

**Fix.** Python's `results` and Java's `list` ask for that count first. Exports and downloads of files still work.

**Test.** `test_a_listing_with_reruns_is_refused_where_its_count_is`, `OutcomesTest.aListingWithRerunsIsRefusedWhereItsCountIs`.

**Cost.** One count for such a listing. A program that calls `ListJobs` itself must do the same.
