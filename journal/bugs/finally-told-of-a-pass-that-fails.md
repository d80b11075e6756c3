# A finally script was told of a pass, though the job failed

Found by a model that read the code.

**Cause.** A job that is handed back in doubt of its machine, and then passes there with no retry left, is recorded with its earlier failure. The runner did not know, and set `SQUALL_OUTCOME=succeeded`.

**Fix.** It asks what will be recorded, for `SQUALL_OUTCOME` and `SQUALL_EXIT_CODE`. `$SQUALL_OUTPUT` is still this attempt's.

**Test.** `ScriptsTest.andOfTheFailureThatIsRecordedInPlaceOfAPass`, with a real runner and no worker around it.

**Cost.** None.
