# Submissions that got 401 were saved

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A token was revoked while its submissions were under way. Some got 401, which promises that nothing was saved, and were saved.

**Cause.** Revoking ended every open call of the token, also those that their service had begun.

**Fix.** A single call that can save something is left to end once it has begun, and gets its true answer. Calls that have not begun, reads, pulls and streams are ended as before.

**Test.** `RevocationTest.aChangeThatHasBegunGetsItsTrueAnswerWhileALongPollIsEnded`.

**Cost.** A change that began before a revocation may be answered after it.
