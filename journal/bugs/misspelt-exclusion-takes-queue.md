# A slip in `--where KEY!=V` acted on the whole queue

Found by a tester, a model, who tried odd selectors. A sweep refuses a key that it lacks, but on a queue `cancel --where 'kep!=yes'` took every job, also those that it was to spare.

A job that lacks the key is not equal, and so is selected. That stays: `keep!=yes` is of use because most jobs have no such tag, and the log replays through that rule.
api.md seemed to say otherwise, and is corrected. But an action on a queue now gets 409 if the queue has jobs and none has the key. It is not 400, since it describes a moment.
A repeat under a known key is not refused. Reads are not either, as a follower may start before its jobs exist.

Test: `ActTest.aSlipInAKeyThatIsToSpareJobsDoesNotTakeTheWholeQueue`. Cost: such an action first reads a few jobs of each sweep or submission until it has seen the keys, and does not begin while a partition is down.
A script that spares a tag which no job has must drop the condition. A slip in the value is not caught.
