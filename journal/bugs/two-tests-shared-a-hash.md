# Two tests could share a hash in a comparison

inherited-21. Found by the model that wrote the comparison.

**How it showed.** It never did. It would have about once in 4 million comparisons of 3 million tests.

**Cause.** A test was known by 64 bits.

**Fix.** It is known by 124.

**Test.** None can show a clash. `ComparisonTest` covers the table.

**Cost.** Each side of a test takes 24 bytes and not 16, and the sides are no longer merged, so millions of tests may take another pass. It was not timed.
