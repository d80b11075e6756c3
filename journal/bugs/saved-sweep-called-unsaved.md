# A sweep was saved and ran, but its caller was told "This call was not saved" (repair-2)

Found by a model that tested the operator's tools, while one partition had no leader.

**Cause.** The refusal spoke of one inner step, the parcel for that partition. `Calls.afterSaving` reworded only an overload.

**Fix.** It rewords both, so actions and settings are mended too.

**Test.** `DecideOnceTest.aSweepThatItsHomeHasSaved…`.

**Cost.** None.
