# The dashboard saved a damaged output with no word

callers-16. Found by a model that tested the clients.

**How it showed.** One byte was changed in the store. `fetch` refused the file, but the job's page saved `errors=0` for `errors=8`.

**Cause.** The page checked only the size, and handed larger files in S3 to the browser as links.

**Fix.** Every file and log is read through the server, and checked against its SHA-256 before it is saved. `crypto.subtle` is missing on a page without TLS, so the check is a fetch of the blob with `integrity`. The page's policy allows `blob:` for that.

**Test.** "a file or a log that is damaged in the store is not saved", in `tools/web/dashboard.test.js`.

**Cost.** Files in S3 pass through a server, and those over 256 MiB need `squall fetch`, as in a folder store.
