# A read-only token blocked all submissions, and its own revocation

Found by the models that searched 0.2.0 for bugs.

**How it showed.** It opened `GetCluster` calls on many connections and sent no request. Every change then got 429.

**Cause.** `GetCluster` was in the class of changes for every role, and a budget was fair among connections only, so new ones could take its last byte.

**Fix.** `GetCluster` is a read, but for an admin. An admin's calls about servers and tokens have a class and a budget of their own. In every budget, one token must leave
about a seventeenth of the room to the others, so a user's or a worker's token cannot do the same to its class.

**Test.** `BadCallersTest.aReadersUnfinishedCallsHoldUpNeitherChangesNorOtherReaders` and `unfinishedSubmissionsHoldUpNoAdministrationEvenWithTheSameToken`.

**Cost.** In a storm of reads, `cluster status` with a token that is not an admin's may be refused. Administration may take 12 MiB more. Until a hoarding token is revoked, others' requests of over 64 KiB in its class still get 429.
