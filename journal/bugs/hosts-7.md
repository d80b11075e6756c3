# hosts-7: a step of the wall clock falsified run times

Found by the models that searched 0.2.0 for bugs.

An attempt's length was the difference of two wall times, so CSV and JUnit gave a job of 6 s as 3,606 s or 0 s.

The wall clock is now believed only within 2 s of the lease clock, which otherwise gives the length, and `endedMs` follows from
that. The lease clock alone would not do: it moves in steps of 200 ms, and stops in an outage. So after an election during the attempt, a longer wall time is believed too.
At first that was all, and a server that was paused for 10 s took those from every run time. So the leader also says in a tick when its
monotonic clock has run ahead of the lease clock. See `RunTimeTest` and `PausedServerTest`.

That broke the first case again, which showed only when all cases were run on the merged code: a partition with nothing to time counted its idle spell as such a stall.
The count now starts afresh with the ticks. `PausedServerTest.anIdleSpell…` shows it.

It costs the entry format 4.

A step forward and an election within one attempt still made it look longer. The servers cannot tell that from an outage, as no clock of theirs runs through both.
So a worker's result now has `ranMs`, by its monotonic clock. If the servers' figure is over 2 s more than both that and the lease clock's, the larger of those two is taken.
It costs a few bytes in each report. A hand-back lacked it at first, and now has it too: `RunTimeTest.andDoesSoWhenItHandsAJobBack`.

One case stayed open, and no fix seemed possible. For a lost attempt, or a worker that sends no figure, the log is the same as after an hour's outage, which is run time: `anOutageOfTheServersIsRunTime` and
`aStepAndAnElectionAreNotRunTime…`, differed only in their numbers.

It ended when [run times stopped using wall clocks](../run-times.md): such an attempt has a lower bound. That replaced all of the above, and those tests.
