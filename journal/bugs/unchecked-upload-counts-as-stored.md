# An upload that was damaged, or that only a proxy answered, counted as stored

Found by models that reviewed the code and tried real workloads (review-3, review-4, field-5).

**How it showed.** One flipped bit replaced a sound checkpoint, and its job failed for good. A proxy's page of maintenance let a job pass without its output.

**Cause.** Any 2xx meant stored, and no checksum was sent.

**Fix.** Each part carries `Content-MD5`, and the answer must have an ETag and no body. The same mistake was in downloads, where such a page was a damaged object, and in the servers' own writes, listings and finishes.

**What failed.** An ETag alone shows nothing, since a proxy's static page has one. Nor is it an MD5 under every kind of encryption.

**Tests.** `TransferTest.whatIsCalledStoredIsWhole…`, `S3BucketTest.theStoreRefusesAnUpload…`, and Python's `test_store.py`.

**Cost.** Each part is read and hashed once more before it is sent.
