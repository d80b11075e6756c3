# A join token got the cluster's secret with no vacancy

admin-1, found by a model that tested the operator's tools.

**How it showed.** One `Join` named a running server's address and the hash of its public key, which every TLS caller is shown. The reply held the cluster's secret, and the authority's key sealed with that same token.

**Cause.** The directory took any request with a listed address and key for a repeat, and answered before it looked for a vacancy.

**Fix.** A spare draws a secret `key`. The listing keeps a hash of that and the token, and only the same hash makes a repeat. A request with no `key` is never one. Signing the request was the other way, but a spare with its own certificate may have any kind of key.

**Cost.** A spare that loses the answer and is also restarted waits until its first listing has been silent for long enough to be a vacancy. The listing has one more field.

**Test.** `HealingTest.aLiveServersAddressAndKeyAdmitNobodyElse`.
