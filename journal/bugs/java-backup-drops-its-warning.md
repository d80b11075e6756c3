# Java's `backUp(file)` dropped the warning of a missing pin

callers-20. Found by a model that tested the clients, by reading.

**How it showed.** A restored cluster's backup does not pin its original's objects. The command says so, and a Java program was told nothing.

**Cause.** The forms of `backUp` that take no listener for warnings threw them away.

**Fix.** They log them through `System.Logger`.

**Test.** `OutcomesTest.aBackupLogsWhatItCouldNotPin`.

**Cost.** None.
