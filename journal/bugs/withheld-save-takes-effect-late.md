# A withheld save took effect after a later run had begun

inherited-70, and the first script of inherited-12. Found by models that recorded clients' requests and tried the known issues.

**How it showed.** A failed attempt's last save became the checkpoint after second runs had started from an older one. If a broken machine left unjudged, retries resumed from its false finding, and 16 of 24 sound suites failed.

**Cause.** The servers kept that save, and accepted it when the failure stood.

**Fix.** They drop it as soon as another run is to begin. A try whose failure stands is repeated until some holder completes it, whose own save is accepted under its own lease. A repeat that passes is the retry. A suspect machine that leaves hands such failures on, and does not complete them. One case is left in which a save is accepted later: its machine vanished while it held the failure, and the next holder records both, with no run between.

**Test.** `ReviewsTest.noSaveTakesEffectOnceALaterRunHasBegunAndEveryJobEnds`, which draws 300 cases, and `BrokenMachinesTest.oneThatLeavesUnjudgedGivesNoRetryItsLastSave`.

**Cost.** Sometimes one more run. A flaky suite with a retry may pass, marked flaky, where its saved failure would have failed the retry too.
