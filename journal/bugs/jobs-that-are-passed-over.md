# Three kinds of job are passed over when they should not be

**Open.** field-4 and field-5 were found by a model that tested a fleet in use, and queue-5 by one that tested the queue. No fix has been tried yet. The causes are from reading.

| What happens | Cause | Direction |
|---|---|---|
| An urgent job that needs a licence and a device gets neither, while lesser jobs take each (field-4) | A permit that no machine takes in 500 ms makes its lane rest, and a machine keeps a device only for a line that has a permit | Gather them in one order, as `WideTurn` does for a team's limit |
| A pool of one licence favours the team with the oldest jobs, and on real servers never reached a third (field-5) | `PermitBroker.isMoreDeserving` breaks a tie by the oldest job, which stays the oldest | Give each pool turns, on which all servers agree |
| A pull for several slots takes younger jobs past an older one of another shape (queue-5) | With one rival, `Dispatcher.ask` gives all the room to the lane that has the oldest job | Share the room among the lines, with no round trip for each job |

**Tests.** Those of `OpenDispatchTest` are expected to fail.
