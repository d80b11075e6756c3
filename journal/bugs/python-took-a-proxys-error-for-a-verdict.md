# Python took a proxy's 500 or 404 for the cluster's answer

Found by a model that tested the clients (clients-5).

**How it showed.** A sweep that was saved raised an error that means it was not, and an acknowledged job was not found.

**Cause.** Every status below 502 counted as a verdict.

**Fix.** A 500 is an unknown outcome, and so is a proxy's answer, but for those that it gives without passing a request on.

**Test.** `test_an_error_that_is_not_the_clusters_verdict_is_repeated`.

**Cost.** The URL of another web server is reported only when the client gives up.
