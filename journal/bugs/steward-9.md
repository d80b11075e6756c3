# A job from 0.4.0 never resumed if a step of its setup failed

steward-9. Found by a model that tested upgrades.

**How it showed.** A job with `--setup 'rm stale.lock; echo ready > state'` ran and saved under 0.4.0. Once its worker was upgraded, it stayed queued. It cannot be edited, and a new job lacks its checkpoint.

**Cause.** The worker stopped every setup at its first failing command, whenever the job was submitted.

**Fix.** From log format 10, a batch with a setup is marked strict as it is accepted. The leases of the others say `lenient_setup`. The two kinds share neither a batch nor a cached setup, so no new job gets half a build.

At first a rerun of such a sweep was strict, and never ran (warden-1, found by a model that tested this fix). It now has its original's rule, unless it has another script.

**Tests.** `OldSetupsTest` and `ScriptsTest.aSetupAcceptedByAnOlderReleaseStillRunsPastAFailingStep`.

**Cost.** Two fields. A job that is accepted before all servers are upgraded has the old rule too.
