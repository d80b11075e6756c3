# A cancel misread the failures that came with a save

ledger-2 and ledger-7. Found by a model that tested the record of runs and reruns.

**How it showed.** A rerun saved with its report half written, and was cancelled. That outweighed the earlier pass. Another job saved an import error and was cancelled, and a rerun that skipped the module passed.

**Cause.** `HeardFailures` took any save with a list for a failure, though the list also has unfinished reports, and may be empty. It then kept only the named cases that were no stand-ins.

**Fix.** Workers and servers share one test of which keys are failures (`CaseReports.isFailure`). All those are kept: stand-ins with their scopes, and cases without names by their keys.

**Tests.** `CaseReportsTest.itKeepsAFailedImportAndCasesWhoseNamesDidNotFit`, and the two after it.

**Cost.** Such a record may take 72 KiB. If nothing tells which cases a saved stand-in covers, a rerun must skip none, or be waived.
