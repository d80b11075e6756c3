# A person who was shut out signed in again with an earlier identity token

contracts-3, found by a model that checked Squall against Keycloak's documented behaviour.

**Cause.** A provider cannot withdraw an identity token, and a revocation left no mark. The command renewed the login from the same file by itself.

**Fix.** `token revoke` notes the owner and the time, and an identity token that was issued before then is refused. That holds for CI jobs too. The latest 1,000 revocations are kept.

**Test.** `aRevokedLoginDoesNotComeBackByAnEarlierIdentityToken`.
