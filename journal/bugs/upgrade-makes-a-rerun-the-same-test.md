# The upgrade alone turned a failing gate into a pass

keeper-8, found by a model that tested the upgrade.

**How it showed.** Under 0.4.0 a rerun with the same bytes uploaded again was another test, and so was free to skip the failed case. After the upgrade it was the same test, and cleared the failure.

**Cause.** Runs were compared by today's rule whenever they were read.

**Fix.** Inputs are compared as in 0.4.0 again. A new rerun's input is marked, once, with the upload whose content it has (`same_as`), which exports carry too.
To give the rerun that earlier upload itself was rejected: people upload the same bytes again when the first copy is lost.

**Tests.** `SourceRunsTest.aRerunThatWasAnotherTestBeforeAnUpgradeStaysSo` and `twoRerunsWithTheSameNewBytesAreOneTest`.
