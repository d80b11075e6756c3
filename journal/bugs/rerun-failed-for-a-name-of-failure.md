# A rerun that passed every test failed for a name that only failures have

suites-7. Found by a model that tested real test suites.

**How it showed.** After a failed `subTest`, `setUpClass`, `setUpModule` or import under xmlrunner, a file that node could not load, or a timeout of bats, no rerun could pass.

**Cause.** The rerun was held to a name that no passing run has.

**Fix.** `StandIns` gives each its scope. Where the tool does not say which cases those are, the rerun must pass more cases in the scope than had run. Times are cut from TAP names.

**Test.** `EarlierFailuresTest`.

**Cost.** A tool that `StandIns` does not know still needs a waiver.
