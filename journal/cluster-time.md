# The cluster's time

## The problem

One server's clock was set 40 days back for ten seconds. A sweep that was submitted there was later erased by `delete --older-than 30d`, seconds after it had
passed. With a clock six minutes slow, that server's signed addresses had expired when it gave them, and its workers held their jobs while no status showed trouble.
Both came from a stress test with libfaketime. The rule that we wanted: no server's wall clock may alone delete or hold anything.

## Every use of a wall clock

| Use | What one wrong clock did | Now |
|---|---|---|
| The date of a submission, and the "now" of a delete by age | Erased new results, from either end | The cluster's time |
| The week for which branches, claims and other histories keep objects | A fast collector freed them at once | The same |
| Giving up a webhook after a day, and its signed timestamp | Dropped the event, or had the receiver refuse it | The same |
| The hour for which a deleted submission's key is remembered | A late copy of the call could make the jobs again | The same |
| Deadlines, forecasts, usage, and the order of lanes by age | Wrong figures, and a false `late` | The same |
| Whether the original of a restored cluster has been quiet for a minute | Allowed `store adopt` too early | The same |
| The date of an operator's `--accept-loss` | An old note could stop the cluster again | The same |
| Signed addresses | Held jobs with files | The store's time, from its `Date` header |
| The dates of the cluster's own certificates | Two days slow, a server could not reach its peers, or issued a spare a certificate that had expired | They are valid from 1970 to 9999. Nothing renewed them, and a removed server is barred by its key |
| Pins and `TimeMark`s | Nothing: they use the store's times | |
| Open uploads, leases, timeouts | Nothing: they use the lease clock | |
| Pruning usage | Nothing: it keeps a count of periods | |
| Seeds, and noticing a resumed snapshot | Nothing. They need the machine's own clock, and keep it | |

## The options

| Option | Why it won or lost |
|---|---|
| Bound a front's date by the leader's | It mends the one script. The leader's clock may be the wrong one |
| Measure age by the lease clock | It stops while the cluster is down or idle, and a restored backup would have no old work |
| Never let a partition's time go back | One fast clock would then poison it for good |
| The median of the servers' clocks | With one of three down there is none, and that is when a second fault must do no harm |
| **The time that most show, counted on monotonically when no majority agrees** | A server that was once right stays right with no help, and a restarted one learns from any peer that is |

The front's and the partitions' loops are given that time as their `wallMs`, so new code cannot pick the wrong clock by accident. It costs one more reading of the
monotonic clock for each shipment, and two numbers in each pulse. No entry of the log changed.

## What the first design missed

- **Pulses that waited out a pause make both peers look slow, and they agree.** So the time steps back only after 2 s of agreement. It steps forward at once, since a
  delay never makes a clock look fast.
- **A server that has just started has heard nobody,** and its first calls waited for a leader with their dates already on them. It now sends none until it has heard a peer.
- **Two servers may start alone and disagree.** Nothing tells which is right. Remembering the last agreed time would not help: a machine with no battery starts at just
  that time. They take the later clock, since work that is dated too late is only kept too long, and refuse a user's delete by age.
- **Expiring nothing in such a dispute kept garbage for ever.** Two of 150 fresh seeds, which set several clocks wrong and then cut the power, left checkpoints in the store.
  Holds now expire by the earliest clock.

## What stays

A cluster of one server, or one in which most clocks are wrong alike, has no second opinion. A certificate from an outside authority, or from 0.5.0, is still checked by
each machine's own clock: that server then stays out, the others carry on, and its status says why. A server's temporary cloud keys are renewed by the SDK, by the
machine's clock; if they lapse, that server counts as lacking the store and sends its workers to the others.
