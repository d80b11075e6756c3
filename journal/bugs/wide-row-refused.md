# A row of 11 KB was refused as over 2 MiB

surge-6, found by a model that tested the limits.

**How it showed.** A command took each of 200 columns once, and its sweep was refused.

**Cause.** The bound multiplied the whole row by the count of all placeholders.

**Fix.** It multiplies by the most uses of any one column.

**Test.** `LargeInputTest.aCommandIsBoundedByTheColumnThatItTakesMost`.

**Cost.** None.
