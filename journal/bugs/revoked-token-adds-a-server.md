# A revoked admin token added a server through one that was cut off

Found by a tester, a model, who tried the fix of [access-2](access-2.md) with a link that returned while the call waited.

**How it showed.** The call got 200 over 2 s after the revocation, and the cluster listed the new server.

**Cause.** A cut-off server lets administration in on the tokens that it last knew. `AddServer` and `RemoveServer` then waited for the directory, and nothing checked the token again.

**Fix.** Both need the directory anyway, so they first read the tokens from it. `remove --lost` and `trust` must work with no majority, so they skip that read.

**Test.** `AdminOnceTest.aTokenThatWasRevokedSinceItWasLetInAddsAndRemovesNoServer`.

**Cost.** One read of the directory for each such call. With no leader there it gets 503 after 2 s rather than 10, also for a removal that would have been refused as unsafe.
