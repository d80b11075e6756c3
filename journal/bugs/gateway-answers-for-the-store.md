# A worker behind a failing gateway held its jobs

deckhand-10. Found by a model that tested the worker.

**How it showed.** One machine's gateway answered 503 for S3. Its jobs waited for their inputs for ever, beside an idle worker that had the store.

**Cause.** Any answer to the worker's probe showed that it reached the store.

**Fix.** 502, 503 and 504 do not. Any other still does: the probe is unsigned, so a sound store may refuse it too.

**Test.** `GatewayTest`.

**Cost.** A store that answers one machine so for 30 s, and serves the servers, costs that machine's waiting jobs a run.

**Still open.** A gateway's 403 holds jobs, by reading and by `GatewayTest.soIsOneWhoseGatewayForbidsTheStore`. No fix was tried before the release. A probe by GET could tell it from the store's own by S3's error code.
