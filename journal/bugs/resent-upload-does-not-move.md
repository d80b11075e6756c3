# A worker left while it was sending an upload again

deckhand-5. Found by a model that tested the worker.

**How it showed.** A drained worker's connections to S3 were reset once. Five seconds later it left, in the middle of the job's last save.

**Cause.** Only a new greatest count of bytes showed that an upload moved, and a part that fails takes its bytes back.

**Fix.** Bytes that are sent again count too, up to three times the upload's size. Without that bound, a store that refuses each upload at its end would keep the worker for ever.

**Test.** `SentBytesTest`.

**Cost.** A worker may stay for up to three sendings of an upload that fails.
