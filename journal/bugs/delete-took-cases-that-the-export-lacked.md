# `export && delete --from` took cases that the export lacked

suites-13. Found by a model that tested real test suites.

**How it showed.** A job's stored list of cases was away during the export, as while a store is copied back. Both commands exited with 0, and the only record had 0 of 1,000 cases.

**Cause.** The export only warned of a list that it could not read, and the delete counted only jobs. Stored lists of output files went the same way.

**Fix.** The export exits with 1 and writes no file, since the one that it would replace may have the list. `delete --from` looks at each result itself, so it also refuses such an export of 0.4.0. For a list that is gone for good, `--allow-missing-lists` writes the rest, and a delete by ID still works.

**Test.** `SuitesTest.aDamagedListPassesNoComparisonExportOrDelete`. It used to assert that such an export exits with 0.

**Cost.** An export needs the store if any of its lists is there.
