# A copy of a login works for 12 hours after the logout (open)

Found by a model that tested the rights (rights-6).

**How it shows.** The copy's holder renews once, and keeps that token after the person's logout. A token also outlives the end of the person's sessions at the provider.

**Cause.** Nothing links the tokens of one login's renewals, and nothing asks the provider between renewals.

**Considered, and not built.** To end all of a person's logins would end those of CI jobs that share one identity, whose identity tokens may have expired.
The fix is to store the provider's `sid` with each token. Until then, `token revoke NAME` ends every copy.

**Test.** `SignInTest.aLogoutEndsATokenThatACopyOfTheLoginHasRenewed`, expected to fail.
