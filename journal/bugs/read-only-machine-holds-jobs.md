# A machine that may read S3 but not write it held its jobs

**How it showed.** Its uploads were refused for ever, and its jobs never ended.

**Cause.** A worker tells its own trouble from the store's by a probe, and that was a read.

**Fix.** After a refused upload, the probe is a write. Its address has the length and MD5 of the store's marker signed in, so it can write nothing else.

**Tests.** `GatewayTest`, and `test_so_does_one_that_may_read_but_not_write` in `test_s3`.
