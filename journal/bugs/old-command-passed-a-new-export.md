# The command of 0.4.0 passed a new export whose sweep had failed

keeper-10, found by a model that tested upgrades.

**How it showed.** A rerun failed and was cancelled during its retry. The old `compare` exited with 1 for the sweep, and with 0 for its export.

**Cause.** Exports had gained fields that decide verdicts, but kept format 1, and 0.4.0 passes over fields that it does not know.

**Fix.** They have format 2. Format 1 is still read.

**Test.** `ExportTest.aCommandThatWouldMisreadItIsToldOfALaterFormat`.

**Cost.** The command of 0.4.0 reads no new export.
