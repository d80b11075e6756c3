# A server that is cut off honours a revoked token for reads and leases

K61. The manual admits it, and a model that listed such admissions counted it as a bug. **Open.**

**How it shows.** A token is revoked while a server hears no majority. That server still lets it read, and take and renew leases, in the partitions that it can reach.

**Cause.** It goes by the last list of tokens that it heard. Only changes wait for a fresh one.

**Why it is open.** The server cannot tell a revoked token from a sound one, so the only mend is to refuse them all. We read the code for that, and did not build it. It is one line, in `ApiMethod.needsFreshToken`.
But a partition is promised to answer while most of its own replicas are up, and in a large cluster those may be a minority of the servers. Its healthy leases would expire, and `wait` would stop, during every such outage.

**Test.** `RevocationTest.norDoesItAnswerAReadWithATokenThatWasRevokedMeanwhile`, which is expected to fail.
