# A limited token read another team's input from a worker's cache

Found by a model that tested tokens' rights (rights-2).

**How it showed.** It copied the digest from a job that it could see, and named an object that it never uploaded. Its job printed the other team's file.

**Cause.** The cache went by a digest, which is only the submitter's claim.

**Fix.** The key includes the queue. Whoever may submit there may read its files anyway.

**What failed.** Keying by objects' names is not enough, since a stored list may name any object. It would also fetch an input again for each submission.

**Tests.** `InputsTest.aJobThatOnlyClaimsTheDigest…`.

**Cost.** Two queues fetch the same input twice.
