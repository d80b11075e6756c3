# A revoked token made changes at a server that had been away

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A server was frozen while an admin's token was revoked. Sent there 2 s later, that token made a new admin token, and submissions.

**Cause.** A token was checked only against the server's own copy of the table. The change itself was made after the server had caught up.

**Fix.** An edit of the tokens needs its editor's hash in the very table that it replaces. Every server also confirms its copy with the directory about four times a second.
A change that finds the last confirmation over a second old waits up to a second for the next, and its token is then checked again. If none comes, a server that hears
most servers goes on, since they pass on newer settings with or without a leader. One that does not answers 503. Administration goes on even then, so that
`cluster trust` and `remove --lost` work with no majority. Reads and workers' calls never wait.

Refusing whenever the directory has no leader was rejected: its election would then stop submissions to every partition.

**Test.** `RevocationTest`, and `AdminOnceTest.aTokenThatWasRevokedSinceItWasLetInMakesAndRevokesNone`.

**Cost.** Four reads of the directory a second from each server. A change waits up to 1 s more while the directory has no leader. A server that hears no majority of the
servers takes no change, even for a partition whose replicas it can reach.
