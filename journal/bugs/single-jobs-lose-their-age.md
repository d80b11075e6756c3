# A job started before older ones after its queue was given a priority

A lead of a model that checked the order of starts, which a test then showed.

**Cause.** Jobs that came one by one share a batch. When they changed lanes together, as they do while one of them runs, all took the age of the oldest.
And a requeued job at the head of a lane that was taken over held up the older ones behind it.

**Fix.** Each such job gets an entry of its own, and a lane's head stays a head.

**Tests.** `AgeTest.singleJobsKeepTheirAgeThoughOthersWithTheirSettingsRun`, and the two after it.

**Cost.** One more write for each single job that is released or moved.
