# Once a node comes in a new zone, a server's pod cannot be placed again

contracts-2. Found by a model that tested the chart against a real control plane.

**How it showed.** Three servers had volumes in one or two zones, and a node came in another. When the pods were replaced, one or two stayed `Pending`.

**Cause.** The chart spreads servers with `DoNotSchedule`. The scheduler measures that against the emptiest zone, where the pod's volume cannot go.

**Fix.** **Open.** With `ScheduleAnyway` the finder's case passed once. But that alone may leave two servers in one zone unseen.

**Test.** None. The chart's tests have no mark for an expected failure, and their volumes belong to no zone.
