# A subtest's `isa_ok` blocked every rerun

verdict-fixes-8, caused by making subtests cases. Found by a model that tested the fixes to test cases.

**How it showed.** Perl names that check by what it found, so no passing run had the failed name.

**Cause.** Subtests are owed by name.

**Fix.** That part is cut from the names of checks in subtests.

**What was set aside.** Clearing a child by its parent's pass and a count, which lets another child stand for it.

**Test.** `EarlierFailuresTest.onlyAPassOfWhatFailedClearsIt`.

**Cost.** Any other check that is named by what it found needs a waiver, in a subtest as at the top.
