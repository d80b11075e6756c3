# An output that links to an input failed its job if a row put brackets in its name

shellfish-8. Found by a model that tested the latest fixes.

**Cause.** A link to an input counts only if the glob names it outright. That was tested on the glob with the row's value quoted in it.

**Fix.** The quotes are taken out first.

**Test.** `InputsTest.aRowMayNameALinkedInputWithBrackets`.
