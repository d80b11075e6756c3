# Three waits that the bars on sweeps and early second runs leave

sheriff-2 to -4. Found by a model that tested the fixes for broken machines. **Open.** No fix has been tried, for want of time. Those fixes stay, as without them a broken machine could fail a whole sweep, and a sound one idle for an hour.

| | How it shows | Cause |
|---|---|---|
| 2 | An early second run on a worker of 0.4.0 goes on after the failure stands, and holds up the verdict. This is new | Only a new worker asks whether its run is still needed |
| 3 | Under a queue's cap, a pool or a team's limit, a barred sweep of higher priority keeps other work off the machine | Not traced. Probably the limit's room is kept for that sweep |
| 4 | An at-most-once sweep whose first 60 jobs truly fail stalls on a machine that passes other work, and `explain` says that it waits for free slots. This is new | A pass of other work no longer lifts the suspicion, and `SurveyedMachines.lack` knows no bars |

**Tests.** The two in `BarredSweepsTest` are expected to fail. The first find needs a worker of 0.4.0, and has none.
