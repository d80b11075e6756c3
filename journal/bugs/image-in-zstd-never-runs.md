# An image with zstd layers never ran

field-3. Found by a model that tested Squall with real tools.

**How it showed.** The job stayed queued, with umoci's "blob is not correct mediatype".

**Cause.** umoci 0.4.7 reads only gzip.

**Fix.** skopeo writes every layer as gzip.

**Test.** `test_layers_in_zstd_are_unpacked` in `faults/test_images.py`.

**Cost.** Such layers are compressed again, once on each worker.
