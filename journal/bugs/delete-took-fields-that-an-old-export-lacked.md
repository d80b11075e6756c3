# `delete --from` took an export of 0.5.0's command for a whole record

Found by a model that used 0.5.0's command on upgraded servers. A regression of 000e9fdd, which was never released.

**How it showed.** The old command refused to delete by its own export. The new one deleted the jobs, though that file can hold no abort's reason, no mark of `exec`, and nothing that a cancel had left.

**Cause.** The check stopped at API level 2, on the ground that later levels had added only fields of requests. But results had gained fields in the same release.

**Fix.** Any export of a lower level than the servers' is refused, as in 0.5.0.

**Test.** `anExportByTheCommandOfTheLastReleaseDeletesNothing`.

**Cost.** An export from before the upgrade must be made again before it can delete.
