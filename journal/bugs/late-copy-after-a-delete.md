# A late copy of a submission made a deleted job again

Found by a tester, a model, who read the fix of load-2 and paused one server for 3 s.

**How it showed.** A Java client's second attempt was saved, and the job ran and was deleted. The paused server then carried out the first attempt, and the job ran again under an ID that nobody had.

**Cause.** A delete frees a submission's key. The fix of load-2 stopped cancelling attempts that were sent, which made the window wide, but a copy that the network holds up could always do this.

**Fix.** Cancelling again would only have narrowed the window. Keeping the key would have broken scripts that delete and submit again under one key. So each call has a `call_id`, which both clients draw. The record of a key outlasts
its jobs if they were under an hour old, and then answers only that call. Each such delete forgets two records that are older than an hour.

**Tests.** `DecideOnceTest.aLateCopyOf…` and `DeletingTest.theKeysOfDeletedSubmissions…`.

**Cost.** 9 bytes for each submission, and about 100 for each that was deleted lately. It is part of entry format 4. A server of 0.2.0 refuses `callId` in JSON, so servers are upgraded before Python clients.

At first only the call that made the jobs was remembered. A second tester, a model, showed the same with a call that had repeated it, so a record now also holds the last 17 calls that it answered, and the hour counts from the latest.
See `DeletingTest.aLateCopyOfACallThatRepeated…`. A repeat that a server answers without the log, as it does while it refuses submissions, is not remembered; nor is any call once its key has made new jobs.
