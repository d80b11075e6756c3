# `compare --cases` failed the night on which a suite was mended

suites-8. Found by a model that tested real test suites.

**How it showed.** After an import error, a failed teardown or a skipped module, every test passed and one was missing.

**Cause.** A name that stands in for other cases was compared as a test.

**Fix.** A stand-in is filed under its scope, where the new sweep says which scopes it has cases in. One whose scope is empty is still missing.

**Test.** `ComparisonTest.aCaseIsPairedByItsPlaceAndAStandInWithItsScope`.

**Cost.** More entries in the comparison's table.
