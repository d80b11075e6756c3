# Flaky tests convict a sound machine

Seeds 92000263, 92000734 and 92000798, of 2,000, passed a test that had failed on a sound machine. A few flaky tests went to and fro, with no like work left to vouch
for that machine. By chance they failed there and passed elsewhere eight times, so its failures were erased.

**Mended in part.** A machine that passes other work meanwhile now needs twice the evidence. One that has no other work does not.

**Left to try.** Ask for more evidence when all of it comes from a few jobs. Any number only lowers the chance, since a broken machine gives the same record.

**Test.** `TrueFailuresTest.withNoOtherWorkTheyConvictItAndTheFlakyTestPasses`.
