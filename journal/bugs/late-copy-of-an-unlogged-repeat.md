# A late copy of a repeated call made a deleted job again (inherited-32)

Found by a model that read the journal, which had admitted it in [the first fix](late-copy-after-a-delete.md).

**How it showed.** A second call with the same key was answered from a read, as while submissions are refused. After a delete, a late copy of it made the job again. So did a copy of the first call, once its key had made new jobs and those were deleted too.

**Cause.** Only calls that went through the log were noted, and a key's new record replaced the old one.

**Fix.** A server that finds a key by a read logs the call before it answers, unless that is known already. A new record keeps the calls of the one before.

A copy that is over an hour late, or that has no `callId`, cannot be told from a new call that reuses the key. The manual gives those bounds, and both clients send an ID.

**Tests.** `DecideOnceTest.norDoesOne…`.

**Cost.** One small entry for each new call that repeats a submission while it is being refused.
