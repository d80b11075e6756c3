# A server with two bad sectors never rebuilt

Found by a tester, a model, who tried the fix of disks-5 with `identity` and a log file both unreadable.

**Cause.** The note of a failed read held one place. The second replaced the first, which the next start met anew.

**Fix.** The note keeps the places that the same start has found to last. Keeping every place would have let two passing errors, 15 s apart, count as damage.

**Test.** `DamageTest.twoPlacesThatStayUnreadableAreRebuiltToo`.

**Cost.** Each place takes its own 15 s.
