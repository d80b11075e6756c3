# The same bytes, uploaded again, counted as another test

ledger-4. Found by a model that tested the record of runs and reruns.

**How it showed.** `rerun --input` with the unchanged file passed, and the gate still failed.

**Cause.** `Materials` compared inputs with the names of their objects and their times.

**Fix.** It compares their digests, and a lone file whatever it was called. Entries before format 10 replay as they did.

**Tests.** `SourceRunsTest.theSameBytesAreTheSameTestWhereverTheyAreStored`, and the next.

**Cost.** Such reruns of earlier releases now count too. No digest covers whether a file is executable.
