# Past capacity, the logs ran minutes ahead and nothing was answered

Found by a tester, a model, who ran `release-day.toml` and `zone-squeeze.toml` against three cold servers on two cores.

**How it showed.** For up to 145 s almost no job was acknowledged. In one run 5,736 were, while 185,044 ran. Orphans took up to 139 s, and healthy machines lost up to 521 leases. Promise 5 broke in five runs of six.

**Cause.** A server has few entries in flight to a partition, but one that timed out after 3 s stopped counting, though it was still in the log. So more followed, and the only bound left was 64 MiB, which is minutes for a slow applier.
Each grant that timed out was recalled and made again, which took half of the applier's time. Renewals and the lease clock waited behind it all. The fix of [load-1](load-1.md) bounded only submissions of many batches.

**Fix.** After a timeout, a link has one grant and 32 submissions in flight. Each that is answered within a second allows one more, and a slower entry allows one more of each kind. Submissions that are held back get 429.
Renewals, results and actions are never held back.

We weighed refusing at the leader while its applier is behind. A queue there appends each request just before its deadline, so the work would still be for callers who have gone.

**What failed.** Another tester, a model, broke the first form three ways. It began again from one submission, so after a stall, disks with syncs of 1.1 s refused half of a light load for over 24 s.
And rows that were staged on several partitions got 429, which says that nothing was saved, when only one share was turned away. That is now 503. And with a backlog limit, such a refusal blamed the backlog alone.
On disks with syncs of 1.6 s it acknowledged 3% of that load, against over 80% before.

**Test.** `SlowApplierTest`. [Testing](../past-runs/faults.md#version-030) has the scenarios' results with the fix.

**Cost.** After an outage in which entries timed out, a burst takes some round trips to get going, and longer where each takes over a second. Past capacity, calls are refused that used to be saved late. On disks with syncs of 1.6 s, a third tester, a model, saw 86% of 200 submissions a second acknowledged, against 85% before the fix. At 400 a second after a stall it was 53% against 72%. Grants fell to 20 from 95. Each is one run. No format changes.
