# A machine that lacks what only some tests need fails them

Section 4 of the design review, found by a model that read the design. **Open.**

**How it shows.** One machine fails every fourth test of a sweep, and passes the rest. In 20 simulated mixes, 15 sound jobs failed.

**Cause.** `Blame.onPass` lets a failure stand once its machine passes any later job of that sweep.

**What was tried.** To run every failure again mends it, but [sound fleets then take 55% longer](../which-failures-stand.md#the-others).

**Test.** `BrokenMachinesTest.oneThatLacksWhatOnlySomeTestsNeedFailsNone`, which is expected to fail.
