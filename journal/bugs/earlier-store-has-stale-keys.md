# Addresses for an earlier store were signed with expired keys

Found by a model that tested the store (store-12).

**How it showed.** After `store set`, two of three servers gave addresses that got 403.

**Cause.** Keys were renewed only by requests, and probes go only to the current store.

**Fix.** Before it signs, a server renews the keys off its loop, unless it did within a second.

**Tests.** `S3BucketTest.renewedKeysSignLaterAddresses`.
